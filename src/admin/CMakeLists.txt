headwater_library(admin LINK hw_folder hw_monitor hw_reader)
