headwater_library(base LINK hw_proto spdlog::spdlog Threads::Threads xxhash)
