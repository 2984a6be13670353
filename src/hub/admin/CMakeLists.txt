headwater_library(reader_service LINK hw_base hw_net hw_monitor)
