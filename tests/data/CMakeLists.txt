add_library(hw_leased_run STATIC leased_run.cc)
target_include_directories(hw_leased_run PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(hw_leased_run PUBLIC hw_head hw_region hw_client)
headwater_test(data LINK hw_leased_run)

add_executable(bench-leases scale.cc)
target_link_libraries(bench-leases PRIVATE hw_leased_run CLI11::CLI11)

add_executable(marking-site marking_site.cc)
target_link_libraries(marking-site PRIVATE hw_client)
set_target_properties(marking-site PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
