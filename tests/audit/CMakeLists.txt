add_executable(audit-client main.cc marking_site.cc watching_reader.cc)
target_link_libraries(audit-client PRIVATE hw_client hw_reader CLI11::CLI11 nlohmann_json::nlohmann_json)
