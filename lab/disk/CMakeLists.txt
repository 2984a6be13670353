add_library(headwater-disk MODULE disk.cc)
set_target_properties(headwater-disk PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
target_link_libraries(headwater-disk PRIVATE ${CMAKE_DL_LIBS})
