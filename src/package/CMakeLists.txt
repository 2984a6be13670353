# What `cmake --install` leaves for find_package(headwater): the site library and the reader as one
# shared library that exports only the public headers' names, those headers, and the command.

include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

add_library(headwater_shared SHARED $<TARGET_OBJECTS:hw_client> $<TARGET_OBJECTS:hw_reader>)
target_link_libraries(headwater_shared PRIVATE hw_client hw_reader)
target_link_options(headwater_shared PRIVATE -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_compile_features(headwater_shared INTERFACE cxx_std_20)
set_target_properties(headwater_shared PROPERTIES OUTPUT_NAME headwater EXPORT_NAME headwater
                      VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
                      LINKER_LANGUAGE CXX)

set(package ${CMAKE_INSTALL_LIBDIR}/cmake/headwater)
install(TARGETS headwater_shared EXPORT headwater INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(EXPORT headwater NAMESPACE headwater:: FILE headwater-config.cmake DESTINATION ${package})
write_basic_package_version_file(headwater-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/headwater-config-version.cmake DESTINATION ${package})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE)
install(PROGRAMS ${PROJECT_BINARY_DIR}/bin/headwater TYPE BIN)
