headwater_add_folders(src/client)
