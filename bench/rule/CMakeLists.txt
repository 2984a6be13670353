add_library(rule_hubs MODULE hubs.cc)
target_link_libraries(rule_hubs PRIVATE hw_study nlohmann_json::nlohmann_json)
