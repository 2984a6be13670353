headwater_library(access LINK hw_folder hw_hub)
