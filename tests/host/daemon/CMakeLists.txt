baton_test(host_daemon_test
  SOURCES asio_clock_test.cc flags_test.cc grpc_controllers_test.cc position_file_test.cc
  USES baton_host_daemon)
