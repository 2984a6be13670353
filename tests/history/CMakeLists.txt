headwater_test(history LINK hw_sim)
target_sources(history_test PRIVATE scripted_run.cc)
