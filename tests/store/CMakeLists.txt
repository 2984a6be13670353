headwater_test(store LINK hw_store)
target_compile_definitions(store_test PRIVATE HW_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
