baton_test(hypervisor_test
  SOURCES channel_test.cc disk_test.cc process_locks_test.cc reservations_test.cc shared_state_test.cc
  USES baton_process_hypervisor)
string(COMPARE NOTEQUAL "${BATON_SANITIZE}" "" sanitized)
target_compile_definitions(hypervisor_test PRIVATE BATON_SANITIZED=${sanitized})

add_executable(dirty_log_speed dirty_log_speed.cc)
target_link_libraries(dirty_log_speed PRIVATE baton_process_hypervisor fmt::fmt)
