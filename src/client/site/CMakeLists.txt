headwater_library(client LINK hw_base hw_dial hw_numeric)
