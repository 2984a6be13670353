headwater_library(backup LINK hw_admin hw_hub hw_models)
