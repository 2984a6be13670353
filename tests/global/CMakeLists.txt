headwater_test(global LINK hw_head hw_leader hw_store)
target_compile_definitions(global_test PRIVATE HW_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
