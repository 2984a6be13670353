# The extension module. A wheel also gets the command; a checkout gets the module beside its sources.

find_package(Python 3.10 REQUIRED COMPONENTS Interpreter Development.Module ${SKBUILD_SABI_COMPONENT})
execute_process(COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir OUTPUT_VARIABLE nanobind_ROOT
                OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
find_package(nanobind CONFIG REQUIRED)

# From Python 3.12 on, a wheel's module serves every later version too.
nanobind_add_module(_native STABLE_ABI NB_STATIC NB_SUPPRESS_WARNINGS bindings/module.cc bindings/reading.cc)
target_link_libraries(_native PRIVATE hw_client hw_reader)
target_link_options(_native PRIVATE -Wl,--exclude-libs,ALL)

if(NOT SKBUILD)
  set_target_properties(_native PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/headwater)
  return()
endif()

install(TARGETS _native DESTINATION headwater COMPONENT wheel)
install(TARGETS headwater DESTINATION headwater/bin COMPONENT wheel)
