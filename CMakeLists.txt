cmake_minimum_required(VERSION 3.25)
project(headwater VERSION 0.1.0 LANGUAGES CXX)

option(HEADWATER_TESTS "Build the tests and benchmarks" ON)
set(HEADWATER_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

include(cmake/Settings.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)

headwater_add_folders(src)
headwater_add_folders(lab)
if(HEADWATER_TESTS)
  enable_testing()
  headwater_add_folders(tests)
  headwater_add_folders(bench)
endif()
