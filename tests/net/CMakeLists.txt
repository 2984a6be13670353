headwater_test(net LINK hw_net)
