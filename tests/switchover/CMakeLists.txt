baton_test(switchover_test
  SOURCES ledger_test.cc legacy_test.cc property_test.cc
  USES baton_switchover rapidcheck)

add_test(NAME Switchover.InstallsAsAPackageThatTheExampleBuildsAgainst
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/build_example ${PROJECT_SOURCE_DIR})
