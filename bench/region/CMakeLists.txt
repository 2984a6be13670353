add_executable(bench-region hub.cc main.cc sites.cc)
target_link_libraries(bench-region PRIVATE hw_hub hw_client CLI11::CLI11)

add_executable(bench-replay replay.cc)
target_link_libraries(bench-replay PRIVATE hw_client CLI11::CLI11)

add_executable(bench-ranks ranks.cc)
target_link_libraries(bench-ranks PRIVATE hw_client CLI11::CLI11)
