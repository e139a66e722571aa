baton_test(journal_test SOURCES journal_test.cc USES baton_journal protobuf::libprotobuf)
