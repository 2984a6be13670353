headwater_library(cli FOLDERS commands curves serving
                  LINK hw_access hw_admin hw_backup hw_hub hw_models hw_offline CLI11::CLI11)

# A new commit compiles only this file, and links only the command.
set(commit ${CMAKE_CURRENT_BINARY_DIR}/commit.cc)
add_custom_target(find_commit BYPRODUCTS ${commit} VERBATIM
                  COMMAND ${CMAKE_COMMAND} -DOUT=${commit} -P ${PROJECT_SOURCE_DIR}/cmake/Commit.cmake)

add_executable(headwater main.cc ${commit})
target_compile_definitions(headwater PRIVATE HEADWATER_VERSION="${PROJECT_VERSION}")
target_link_libraries(headwater PRIVATE hw_cli)
