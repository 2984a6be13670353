headwater_library(reader LINK hw_base hw_net)
add_subdirectory(service)
