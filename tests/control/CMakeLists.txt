baton_test(control_test
  SOURCES allocator_test.cc api_test.cc backend_test.cc
          claims_test.cc condition/blockers_test.cc condition/dead_hosts_test.cc
          condition/renaming_test.cc events/events_test.cc
          default_deadline_test.cc
          clock_test.cc cordon_test.cc drain_forecast_test.cc drain_test.cc fleet_test.cc
          late_request_test.cc lost_store_test.cc migration_test.cc node.cc pacing_test.cc placement_test.cc puppet_host.cc
          redirection_test.cc restore_test.cc rig.cc rollout_test.cc shard_test.cc
          fleet_limit_test.cc last_resort_test.cc policy_test.cc short_room_test.cc
          selection_test.cc status_test.cc voters_test.cc
          overload_test.cc undecidable_test.cc work_test.cc
          placement/host_failures_test.cc placement/levels_test.cc placement/packing_test.cc placement/resources_test.cc
          placement/group_repair_test.cc placement/promised_room_test.cc placement/stalled_starts_test.cc
          placement/cpu_test.cc placement/storage_test.cc placement/vfio_test.cc
          placement/down_vms_test.cc placement/tight_fleets_test.cc requests/recent_reads_test.cc
          steering/drain_limits_test.cc steering/rollout_limits_test.cc steering/retries_test.cc
          consoles/relay_test.cc steering/pending_test.cc
          restore/old_wishes_test.cc restore/restarted_agent_test.cc
  USES baton_behaviour_checks baton_control baton_memory_store)
# work_test.cc counts the steps from one element of a std::map or std::set to the next.
foreach(step incrementP incrementPK decrementP decrementPK)
  target_link_options(control_test PRIVATE LINKER:--wrap=_ZSt18_Rb_tree_${step}St18_Rb_tree_node_base)
endforeach()

add_executable(control_bench EXCLUDE_FROM_ALL bench.cc)
target_link_libraries(control_bench PRIVATE baton_control baton_memory_store)
baton_test(turnstile_test SOURCES turnstile_test.cc USES baton_turnstile)
baton_test(limits_test SOURCES agent_version_test.cc bounds_test.cc call_queue_test.cc core_thread_test.cc
           USES baton_control Boost::headers)
baton_test(restored_records_test SOURCES restored_records_test.cc USES baton_control)
target_compile_definitions(restored_records_test PRIVATE BATON_KEYS_HEADER="${PROJECT_SOURCE_DIR}/src/control/state/keys.h")
