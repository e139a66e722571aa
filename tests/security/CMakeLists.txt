baton_test(security_test
  SOURCES certificates_test.cc grpc_clock_test.cc grpc_test.cc pass_test.cc
  USES baton_security_grpc)
