headwater_test(client LINK hw_client)
