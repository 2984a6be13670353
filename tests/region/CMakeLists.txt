headwater_test(region LINK hw_region hw_client)
