# Compiler settings for every target.

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
# Where packaging/fetch-openssl puts a faster OpenSSL, in a build folder and under /usr.
string(APPEND CMAKE_EXE_LINKER_FLAGS " -Wl,-rpath,'$ORIGIN/../lib/headwater'")

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()

# Hubs must compute the same bits on every CPU, so the compiler may not fuse a multiply and an add.
# GCC 12 reports a false -Wrestrict in std::string's operator+.
add_compile_options(-ffp-contract=off -Wall -Wextra -Wno-missing-field-initializers
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
add_compile_definitions(HEADWATER_INTERNAL)

if(HEADWATER_SANITIZE)
  # GCC warns about each of Asio's fences, which TSan doesn't model. Clang 14 can't
  # assemble a coroutine with its check of function pointers.
  add_compile_options(-fsanitize=${HEADWATER_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>
                      $<$<CXX_COMPILER_ID:Clang>:-fno-sanitize=function>)
  add_link_options(-fsanitize=${HEADWATER_SANITIZE})
endif()
