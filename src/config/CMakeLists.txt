find_package(tomlplusplus REQUIRED)
headwater_library(config LINK hw_base tomlplusplus::tomlplusplus)
