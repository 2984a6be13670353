headwater_test(pace LINK hw_sim)
target_sources(pace_test PRIVATE paced_run.cc)
