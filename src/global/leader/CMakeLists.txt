headwater_library(leader LINK hw_agreement)
