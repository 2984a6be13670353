headwater_library(cli FOLDERS commands disks models serving LINK hw_hub hw_leader hw_stripe hw_store hw_reader hw_numeric nlohmann_json::nlohmann_json CLI11::CLI11)
add_executable(headwater main.cc)
target_compile_definitions(headwater PRIVATE HEADWATER_VERSION="${PROJECT_VERSION}")
target_link_libraries(headwater PRIVATE hw_cli)
