add_library(rivals_codec MODULE codec_shim.cc)
target_link_libraries(rivals_codec PRIVATE hw_numeric)
