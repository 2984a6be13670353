headwater_library(site LINK hw_model hw_numeric hw_record asio)

add_executable(headwater-site main.cc)
target_link_libraries(headwater-site PRIVATE hw_site hw_client hw_lab_main)
