headwater_library(global LINK hw_base)
