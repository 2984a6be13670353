add_executable(bench-region region.cc)
target_link_libraries(bench-region PRIVATE hw_region hw_client CLI11::CLI11)
