headwater_library(global LINK hw_base)
file(GLOB paxos_sources CONFIGURE_DEPENDS paxos/*.cc)
target_sources(hw_global PRIVATE ${paxos_sources})
