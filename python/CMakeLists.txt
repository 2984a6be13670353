# The extension module. A wheel also gets the programs; a checkout gets the module beside its sources.

find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
execute_process(COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir OUTPUT_VARIABLE nanobind_ROOT
                OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
find_package(nanobind CONFIG REQUIRED)

nanobind_add_module(_native NB_STATIC NB_SUPPRESS_WARNINGS bindings/module.cc)
target_link_libraries(_native PRIVATE hw_client)
target_link_options(_native PRIVATE -Wl,--exclude-libs,ALL)

if(NOT SKBUILD)
  set_target_properties(_native PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/headwater)
  return()
endif()

set(programs headwater headwater-eval headwater-observer headwater-site headwater-wan)
add_custom_target(wheel DEPENDS _native ${programs})
install(TARGETS _native DESTINATION headwater COMPONENT wheel)
install(TARGETS ${programs} DESTINATION headwater/bin COMPONENT wheel)
install(FILES ${PROJECT_BINARY_DIR}/share/corpus.txt DESTINATION headwater/share COMPONENT wheel)
