baton_test(tcp_peers_test
  SOURCES compression_test.cc frame_test.cc landing_test.cc link_certificates_test.cc link_test.cc network_interface_test.cc
          refusal_test.cc rig.cc stream_test.cc workers_test.cc
  USES baton_tcp_peers)

add_executable(link_speed link_speed.cc)
target_include_directories(link_speed PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(link_speed PRIVATE baton_tcp_peers)
