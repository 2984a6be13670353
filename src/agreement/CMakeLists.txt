headwater_library(agreement LINK hw_ledger)
