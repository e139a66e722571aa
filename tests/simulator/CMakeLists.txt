baton_library(baton_memory_store SOURCES memory_store.cc USES baton_model baton_timelines)
target_include_directories(baton_memory_store PUBLIC ${PROJECT_SOURCE_DIR})
baton_test(memory_store_test SOURCES memory_store_test.cc USES baton_memory_store)

baton_library(baton_simulator
  SOURCES absences.cc alone.cc campaign.cc cap_usage.cc clock_checker.cc controller.cc controller_stream.cc
          copy_checker.cc drain_checker.cc faults.cc gate_checker.cc generation_checker.cc host.cc journal_checker.cc
          liar.cc lost_quorum.cc migration_checker.cc network.cc operator.cc peer_links.cc reboot_checker.cc records.cc runbook.cc
          scenario.cc store_mistake_trial.cc store_mistakes.cc storm.cc survival_checker.cc trial.cc voters.cc world.cc
  USES baton_agent baton_control baton_memory_store)

add_executable(baton-simulate main.cc)
target_link_libraries(baton-simulate PRIVATE baton_simulator baton_allocator CLI11::CLI11)

baton_test(simulator_test
  SOURCES allowance_test.cc alone_test.cc cap_usage_test.cc crowded_link_test.cc deadline_test.cc
          journal_checker_test.cc late_attempt_test.cc
          migration_checker_test.cc pause_budget_test.cc restore_test.cc resume_test.cc returning_hosts_test.cc
          rollback_test.cc shared_network_test.cc simulator_test.cc slow_devices_test.cc stage.cc
          starvation_test.cc starved_control_plane_test.cc uneven_destinations_test.cc
  USES baton_simulator)
string(COMPARE NOTEQUAL "${BATON_SANITIZE}" "" sanitized)
target_compile_definitions(simulator_test PRIVATE BATON_SANITIZED=${sanitized})
# Addresses and hash seeds differ between processes, and must make no difference.
add_test(NAME Simulator.TwoProcessesAgree
         COMMAND sh -c [[one=$("$@") && two=$("$@") && test "$one" = "$two"]] - $<TARGET_FILE:baton-simulate>
                 --migrations 500 --threads 2)
