baton_test(sim_process_test
  SOURCES handover_test.cc history_file.cc migration_test.cc mover.cc recovery_test.cc specs.cc test_host.cc
  USES baton_process_hypervisor baton_sim)
target_compile_definitions(sim_process_test PRIVATE BATON_VM_PROGRAM="$<TARGET_FILE:baton-vm>")
add_dependencies(sim_process_test baton-vm)
