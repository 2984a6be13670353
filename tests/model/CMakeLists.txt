headwater_test(model LINK hw_model)
