find_package(hwy REQUIRED)
headwater_library(numeric LINK hw_config hwy::hwy)

# With UBSan's checks of every pointer, its unrolled kernels take many minutes to optimize.
# ASan still checks each access, and numeric_test has its own copy with all the checks.
if(HEADWATER_SANITIZE MATCHES undefined)
  set_source_files_properties(block_codec.cc PROPERTIES
                              COMPILE_OPTIONS -fno-sanitize=null,object-size,pointer-overflow)
endif()
