headwater_library(reader_service LINK hw_base hw_net nlohmann_json::nlohmann_json)
