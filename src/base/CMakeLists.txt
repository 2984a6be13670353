find_package(tomlplusplus REQUIRED)
headwater_library(base LINK hw_proto spdlog::spdlog tomlplusplus::tomlplusplus Threads::Threads)
