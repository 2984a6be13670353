headwater_library(models LINK hw_folder hw_numeric hw_reader nlohmann_json::nlohmann_json)
