if(TARGET hw_cli)
  headwater_test(cli LINK hw_cli)
endif()
