baton_test(scheduler_test SOURCES path_test.cc USES baton_scheduler)
