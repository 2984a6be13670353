headwater_test(study LINK hw_study)
