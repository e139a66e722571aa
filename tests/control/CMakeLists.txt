baton_test(control_test
  SOURCES api_test.cc drain_test.cc migration_test.cc rig.cc shard_test.cc
  USES baton_control baton_memory_store)
