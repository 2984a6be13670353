headwater_test(global LINK hw_leader)
