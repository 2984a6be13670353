headwater_test(global LINK hw_global)
