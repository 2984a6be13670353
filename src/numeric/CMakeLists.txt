find_package(hwy REQUIRED)
headwater_library(numeric LINK hw_base hwy::hwy)
