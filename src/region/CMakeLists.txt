headwater_library(region LINK hw_base hw_net hw_numeric asio)
