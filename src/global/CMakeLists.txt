headwater_library(global FOLDERS paxos LINK hw_base hw_work)
