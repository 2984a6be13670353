headwater_library(region FOLDERS head stripe LINK hw_base hw_data hw_net hw_numeric hw_work asio)
