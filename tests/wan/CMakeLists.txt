headwater_test(wan LINK hw_wan)
