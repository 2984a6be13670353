headwater_library(head LINK hw_stripe)
