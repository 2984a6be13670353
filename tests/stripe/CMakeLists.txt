headwater_test(stripe LINK hw_stripe hw_store)
