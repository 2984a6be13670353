headwater_test(sim_checks LINK hw_sim)
