headwater_library(folder LINK hw_config hw_reader hw_store)
