headwater_test(store LINK hw_store)
