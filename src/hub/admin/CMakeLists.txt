headwater_library(admin LINK hw_base hw_net hw_monitor)
