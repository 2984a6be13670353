headwater_test(config LINK hw_config)
