baton_library(baton_memory_store SOURCES world/memory_store.cc USES baton_model baton_timelines)
target_include_directories(baton_memory_store PUBLIC ${PROJECT_SOURCE_DIR})
baton_test(memory_store_test SOURCES scenarios/memory_store_test.cc USES baton_memory_store)

baton_library(baton_simulator
  SOURCES alone.cc campaign.cc rollout_trial.cc scenario.cc store_mistake_trial.cc trial.cc
          actors/absences.cc actors/faults.cc actors/liar.cc actors/lost_quorum.cc actors/operator.cc actors/runbook.cc
          actors/rollout_steerer.cc actors/rollout_workers.cc actors/store_mistakes.cc actors/storm.cc actors/tenants.cc
          actors/hedged_reader.cc actors/stuck_vms.cc checkers/last_resort_checker.cc
          checkers/policy_checker.cc checkers/rollout_checker.cc
          checkers/cap_usage.cc checkers/claim_checker.cc checkers/clock_checker.cc checkers/copy_checker.cc
          checkers/drain_checker.cc checkers/gate_checker.cc checkers/generation_checker.cc checkers/journal_checker.cc
          checkers/migration_checker.cc checkers/reboot_checker.cc checkers/survival_checker.cc
          world/controller.cc world/controller_stream.cc world/host.cc world/network.cc world/peer_links.cc
          world/records.cc world/shared_storage.cc world/voters.cc world/world.cc
  USES baton_agent baton_behaviour_checks baton_control baton_memory_store)

add_executable(baton-simulate main.cc)
target_link_libraries(baton-simulate PRIVATE baton_simulator baton_allocator CLI11::CLI11)

add_executable(baton-drain-study drain_study.cc scenarios/stage.cc)
target_link_libraries(baton-drain-study PRIVATE baton_simulator baton_allocator CLI11::CLI11 GTest::gtest)

baton_test(simulator_test SLOW
  SOURCES scenarios/allowance_test.cc scenarios/alone_test.cc scenarios/cap_usage_test.cc scenarios/crowded_link_test.cc
          scenarios/default_deadline_test.cc scenarios/livelock_warning_test.cc
          scenarios/deadline_test.cc scenarios/journal_checker_test.cc scenarios/late_attempt_test.cc
          scenarios/lossy_pause_test.cc scenarios/migration_checker_test.cc scenarios/pause_budget_test.cc
          scenarios/last_resort_test.cc scenarios/old_claims_test.cc
          scenarios/phases_test.cc scenarios/restore_test.cc
          scenarios/resume_test.cc scenarios/returning_hosts_test.cc scenarios/rollback_test.cc
          scenarios/rollout_pace_test.cc scenarios/rollout_test.cc
          scenarios/shared_network_test.cc scenarios/simulator_test.cc scenarios/slow_devices_test.cc scenarios/stage.cc
          scenarios/slow_destination_test.cc scenarios/standby_test.cc scenarios/throttle_test.cc
          scenarios/starvation_test.cc scenarios/starved_control_plane_test.cc scenarios/uneven_destinations_test.cc
  USES baton_simulator)
string(COMPARE NOTEQUAL "${BATON_SANITIZE}" "" sanitized)
target_compile_definitions(simulator_test PRIVATE BATON_SANITIZED=${sanitized})
baton_test(fencing_test
  SOURCES fencing/brakes_test.cc fencing/evidence_test.cc fencing/faults_test.cc fencing/power_grid.cc
          fencing/restarts_test.cc scenarios/stage.cc
  USES baton_simulator)
target_compile_definitions(fencing_test PRIVATE BATON_SANITIZED=${sanitized})
# Addresses and hash seeds differ between processes, and must make no difference.
add_test(NAME Simulator.TwoProcessesAgree
         COMMAND sh -c [[one=$("$@") && two=$("$@") && test "$one" = "$two"]] - $<TARGET_FILE:baton-simulate>
                 --migrations 500 --threads 2)
