headwater_test(stripe LINK hw_head hw_stripe hw_store hw_region)
