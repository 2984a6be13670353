headwater_library(client LINK hw_base hw_data hw_dial hw_numeric)
