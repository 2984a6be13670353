headwater_library(ledger LINK hw_config hw_data hw_work)
