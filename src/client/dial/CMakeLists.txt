headwater_library(dial LINK hw_base hw_net)
