headwater_library(study LINK hw_model hw_stripe)

add_executable(headwater-study main.cc)
target_link_libraries(headwater-study PRIVATE hw_study hw_lab_main)
