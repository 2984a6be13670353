add_executable(bench-kernels kernels.cc)
target_include_directories(bench-kernels PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bench-kernels PRIVATE hw_numeric benchmark::benchmark)

add_executable(bench-codec-error codec_error.cc)
target_include_directories(bench-codec-error PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bench-codec-error PRIVATE hw_numeric)

add_executable(bench-whitening whitening.cc)
target_include_directories(bench-whitening PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bench-whitening PRIVATE hw_numeric benchmark::benchmark)
