add_executable(bench-aging main.cc)
target_link_libraries(bench-aging PRIVATE hw_cli hw_client CLI11::CLI11)
