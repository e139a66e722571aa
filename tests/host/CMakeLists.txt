baton_test(session_test SOURCES session_test.cc USES baton_agent)

add_subdirectory(daemon)
