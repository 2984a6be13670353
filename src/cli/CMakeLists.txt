headwater_library(cli FOLDERS backups commands curves disks models serving LINK hw_hub hw_leader hw_stripe hw_store hw_reader hw_numeric nlohmann_json::nlohmann_json CLI11::CLI11)

# A new commit compiles only this file, and links only the command.
set(commit ${CMAKE_CURRENT_BINARY_DIR}/commit.cc)
add_custom_target(find_commit BYPRODUCTS ${commit} VERBATIM
                  COMMAND ${CMAKE_COMMAND} -DOUT=${commit} -P ${PROJECT_SOURCE_DIR}/cmake/Commit.cmake)

add_executable(headwater main.cc ${commit})
target_compile_definitions(headwater PRIVATE HEADWATER_VERSION="${PROJECT_VERSION}")
target_link_libraries(headwater PRIVATE hw_cli)
