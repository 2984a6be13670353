# Libraries that more than one folder uses. All come from Debian's packages.

find_package(Threads REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(ZLIB REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

# Debian's libspdlog has its own parts of fmt, whose "{:?}" aborts on text that ends in half a
# character. The loader takes each function from the first library that has it.
add_link_options("LINKER:--push-state,--no-as-needed,$<TARGET_LINKER_FILE:fmt::fmt>,--pop-state")

add_library(asio INTERFACE)
# By itself, Asio finds aligned_alloc only in files that include a standard header first. Memory
# from one file's `new` could then reach another's `free`.
target_compile_definitions(asio INTERFACE ASIO_STANDALONE ASIO_HAS_CO_AWAIT=1 ASIO_HAS_STD_COROUTINE=1
                                          ASIO_HAS_STD_ALIGNED_ALLOC=1)
target_link_libraries(asio INTERFACE Threads::Threads OpenSSL::SSL)

if(HEADWATER_TESTS)
  find_package(GTest REQUIRED)
  find_package(rapidcheck REQUIRED)
  find_package(benchmark REQUIRED)
  include(GoogleTest)
endif()
