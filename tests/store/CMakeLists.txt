baton_library(store_test_support SOURCES client.cc cluster.cc USES baton_store baton_store_member)
target_include_directories(store_test_support PUBLIC ${PROJECT_SOURCE_DIR})
target_compile_definitions(store_test_support PRIVATE BATON_STORE_PROGRAM="$<TARGET_FILE:baton-store>")
add_dependencies(store_test_support baton-store)

# A case runs up to five members, each of them two processes, and keeps them busy.
baton_test(store_test CORES 4 SLOW
  SOURCES accepted_loss_test.cc comparison_test.cc damage_test.cc disk_test.cc etcd_store_test.cc footprint_test.cc
          founding_model_test.cc late_restore_test.cc lost_events_test.cc member_faults_test.cc member_rules_test.cc
          member_security_test.cc power_loss_test.cc quota_test.cc replay_test.cc shared_etcd_test.cc
          listing_test.cc old_values_test.cc rename_guard_test.cc slow_handshake_test.cc stuck_joiner_test.cc
  USES store_test_support baton_cli baton_store_slices OpenSSL::SSL)

add_executable(store_bench bench.cc)
target_link_libraries(store_bench PRIVATE store_test_support fmt::fmt)
