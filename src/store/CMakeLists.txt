headwater_library(store LINK hw_config)
