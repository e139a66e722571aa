baton_test(links_test SOURCES links_test.cc USES baton_agent)
baton_test(session_test SOURCES session_test.cc USES baton_agent)

add_subdirectory(daemon)
