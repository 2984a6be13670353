headwater_test(cli LINK hw_cli)
target_compile_definitions(cli_test PRIVATE STORED_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/stored")
