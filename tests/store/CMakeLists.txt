headwater_test(store LINK hw_store hw_ledger)
target_compile_definitions(store_test PRIVATE HW_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
