headwater_add_folders(src/global)
