baton_test(cli_test
  SOURCES client_test.cc explain_test.cc shares_test.cc views_test.cc workload_file_test.cc
  USES baton_behaviour_flags baton_cli)
