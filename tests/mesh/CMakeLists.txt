headwater_test(mesh LINK hw_ledger hw_mesh)
