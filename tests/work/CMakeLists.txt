headwater_test(work LINK hw_work)
