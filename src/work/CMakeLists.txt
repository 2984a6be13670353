headwater_library(work LINK hw_config)
