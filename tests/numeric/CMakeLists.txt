find_package(Eigen3 REQUIRED NO_MODULE)
headwater_test(numeric LINK hw_numeric Eigen3::Eigen)
target_compile_definitions(numeric_test PRIVATE HW_SOURCE_DIR="${PROJECT_SOURCE_DIR}")

# The library's block codec lacks UBSan's checks of pointers. These tests get a slow copy with them.
if(HEADWATER_SANITIZE MATCHES undefined)
  set(block_codec ${PROJECT_SOURCE_DIR}/src/numeric/block_codec.cc)
  target_sources(numeric_test PRIVATE ${block_codec})
  set_source_files_properties(${block_codec} PROPERTIES COMPILE_OPTIONS -O0)
endif()

# Lets test_reference.py run the kernels.
add_executable(numeric_probe probe.cc)
target_include_directories(numeric_probe PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(numeric_probe PRIVATE hw_numeric)
set_target_properties(numeric_probe PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
