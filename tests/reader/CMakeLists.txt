headwater_test(reader LINK hw_reader hw_reader_service)
