headwater_library(offline LINK hw_folder hw_leader hw_stripe)
