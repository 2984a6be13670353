# The few kinds of target that the project has.

# Adds each folder under `parent` that has a CMakeLists.txt.
function(headwater_add_folders parent)
  file(GLOB lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list ${lists})
    get_filename_component(folder ${list} DIRECTORY)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# headwater_library(NAME [FOLDERS folder...] [LINK lib...]): the library hw_NAME, from the .cc files
# here and in those folders, but main.cc.
function(headwater_library name)
  cmake_parse_arguments(ARG "" "" "FOLDERS;LINK" ${ARGN})
  list(TRANSFORM ARG_FOLDERS APPEND /*.cc)
  file(GLOB sources CONFIGURE_DEPENDS *.cc ${ARG_FOLDERS})
  list(FILTER sources EXCLUDE REGEX "main\\.cc$")
  add_library(hw_${name} STATIC ${sources})
  target_include_directories(hw_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(hw_${name} PUBLIC ${ARG_LINK})
endfunction()

# headwater_test(NAME [LINK lib...]): the GoogleTest program NAME_test, from this folder's *_test.cc.
function(headwater_test name)
  cmake_parse_arguments(ARG "" "" "LINK" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARG_LINK} hw_test_main rapidcheck)
  if(HEADWATER_SANITIZE MATCHES undefined)
    target_compile_definitions(${name}_test PRIVATE HEADWATER_CHECKS_UNDEFINED)
  endif()
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 300 LABELS ${name})
endfunction()
