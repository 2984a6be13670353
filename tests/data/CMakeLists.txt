add_library(hw_leased_run STATIC leased_run.cc)
target_include_directories(hw_leased_run PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(hw_leased_run PUBLIC hw_head hw_region hw_client)
headwater_test(data LINK hw_leased_run)

add_executable(bench-leases scale.cc)
target_link_libraries(bench-leases PRIVATE hw_leased_run CLI11::CLI11)
