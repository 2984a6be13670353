headwater_test(lab_programs LINK hw_site hw_observer)
