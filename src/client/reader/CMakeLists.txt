headwater_library(reader LINK hw_base hw_dial hw_numeric hw_work)
