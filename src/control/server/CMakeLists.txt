baton_library(baton_turnstile SOURCES turnstile.cc USES baton_base fmt::fmt Boost::headers Threads::Threads)

baton_program(baton-controller
  SOURCES accounts.cc api_service.cc connections.cc doorkeeper.cc expiry_monitor.cc grpc_callbacks.cc grpc_network.cc
          grpc_server.cc main.cc
  USES baton_control baton_monitoring baton_services baton_store baton_log baton_security_grpc
       baton_turnstile baton_allocator grpc++_reflection Boost::headers)
