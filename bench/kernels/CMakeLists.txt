add_executable(bench-kernels kernels.cc)
target_include_directories(bench-kernels PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bench-kernels PRIVATE hw_numeric benchmark::benchmark)
