headwater_test(config LINK hw_base)
