headwater_library(data LINK hw_base hw_numeric)
