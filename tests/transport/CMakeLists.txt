baton_test(scheduler_test SOURCES path_test.cc pause_turns_test.cc return_queue_test.cc USES baton_scheduler)

add_subdirectory(tcp)
