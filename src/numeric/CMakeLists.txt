find_package(hwy REQUIRED)
headwater_library(numeric LINK hw_config hwy::hwy)

# With a check on every access, its unrolled kernels take many minutes to optimize.
if(HEADWATER_SANITIZE MATCHES "address|undefined")
  set_source_files_properties(block_codec.cc PROPERTIES COMPILE_OPTIONS -O0)
endif()
