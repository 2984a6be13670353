headwater_library(record LINK hw_config CLI11::CLI11 nlohmann_json::nlohmann_json)
target_include_directories(hw_record PUBLIC ${PROJECT_SOURCE_DIR}/lab)

add_library(hw_lab_main STATIC main.cc)
target_link_libraries(hw_lab_main PUBLIC hw_record)
