find_package(Eigen3 REQUIRED NO_MODULE)
find_package(hwy REQUIRED)

headwater_library(model LINK hw_config Eigen3::Eigen hwy::hwy)
target_include_directories(hw_model PUBLIC ${PROJECT_SOURCE_DIR}/lab)

set(corpus ${PROJECT_BINARY_DIR}/share/corpus.txt)
add_custom_command(OUTPUT ${corpus}
                   COMMAND bash ${CMAKE_CURRENT_SOURCE_DIR}/make-corpus.sh ${corpus}
                   DEPENDS make-corpus.sh)
add_custom_target(corpus DEPENDS ${corpus})
add_dependencies(hw_model corpus)

add_executable(headwater-eval main.cc)
target_link_libraries(headwater-eval PRIVATE hw_model hw_lab_main)
