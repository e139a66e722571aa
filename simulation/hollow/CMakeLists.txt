baton_proto(baton_hollow_messages FILES baton/hollow.proto USES baton_messages)

baton_library(baton_hollow_network
  SOURCES links.cc timeline.cc trunks.cc
  USES baton_hollow_messages baton_model baton_log baton_security Boost::headers OpenSSL::SSL)

baton_program(baton-hollow
  SOURCES hollow_host.cc main.cc orders.cc witness.cc
  USES baton_hollow_network baton_agent baton_host_daemon baton_allocator)
