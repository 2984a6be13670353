add_subdirectory(access)
add_subdirectory(admin)
headwater_library(hub FOLDERS copies life machines LINK hw_head hw_region hw_mesh hw_store hw_reader_service)
