baton_test(tcp_peers_test
  SOURCES frame_test.cc link_test.cc refusal_test.cc rig.cc
  USES baton_tcp_peers)
