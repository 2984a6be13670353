headwater_library(stripe LINK hw_global hw_numeric)
