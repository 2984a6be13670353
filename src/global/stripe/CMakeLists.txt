headwater_library(stripe LINK hw_leader hw_numeric)
