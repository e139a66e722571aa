baton_test(hollow_test SOURCES links_test.cc USES baton_hollow_network)
