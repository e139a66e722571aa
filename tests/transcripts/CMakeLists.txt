baton_test(transcripts_test SOURCES transcripts_test.cc USES baton_tcp_peers)
target_compile_definitions(transcripts_test PRIVATE TRANSCRIPTS="${CMAKE_CURRENT_SOURCE_DIR}")
