headwater_library(client LINK hw_base hw_net hw_numeric)
