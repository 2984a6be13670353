headwater_test(cli LINK hw_cli)
