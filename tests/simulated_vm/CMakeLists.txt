baton_library(sim_test_support SOURCES specs.cc USES baton_sim protobuf::libprotobuf)
target_include_directories(sim_test_support PUBLIC ${PROJECT_SOURCE_DIR})

baton_test(sim_test
  SOURCES cgroup_test.cc hang_detector_test.cc journal_test.cc schedule_test.cc state_test.cc stream_test.cc
  USES sim_test_support)

baton_library(sim_test_hosts
  SOURCES history_file.cc test_host.cc
  USES baton_process_hypervisor driven_hosts sim_test_support)
target_compile_definitions(sim_test_hosts PUBLIC BATON_VM_PROGRAM="$<TARGET_FILE:baton-vm>")
add_dependencies(sim_test_hosts baton-vm)

baton_test(sim_process_test
  SOURCES admission_test.cc handover_test.cc hung_device_test.cc launch_test.cc migration_test.cc recovery_test.cc
  USES sim_test_hosts)
