baton_test(hypervisor_test
  SOURCES channel_test.cc disk_test.cc handover_test.cc process_locks_test.cc reservations_test.cc shared_state_test.cc
  USES baton_handover baton_process_hypervisor)
string(COMPARE NOTEQUAL "${BATON_SANITIZE}" "" sanitized)
target_compile_definitions(hypervisor_test PRIVATE BATON_SANITIZED=${sanitized})

# A program of its own, since it forks and then starts a thread.
baton_test(history_test SOURCES history_test.cc USES baton_base)

baton_library(driven_hosts
  SOURCES contract/driven_host.cc contract/mover.cc
  USES baton_base baton_messages GTest::gtest)
baton_test(vm_contract_test SOURCES contract/contract_test.cc USES baton_model sim_test_hosts)

add_executable(dirty_log_speed dirty_log_speed.cc)
target_link_libraries(dirty_log_speed PRIVATE baton_process_hypervisor fmt::fmt)
