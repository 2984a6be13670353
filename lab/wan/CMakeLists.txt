headwater_library(wan LINK hw_config nlohmann_json::nlohmann_json)
target_include_directories(hw_wan PUBLIC ${PROJECT_SOURCE_DIR}/lab)

add_executable(headwater-wan main.cc)
target_link_libraries(headwater-wan PRIVATE hw_wan CLI11::CLI11)
