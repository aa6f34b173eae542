epochstore_add_module(consensus DEPENDS epochstore_protocol external::raft)
