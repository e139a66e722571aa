if(BATON_SANITIZE STREQUAL "thread")
  target_sources(PkgConfig::GRPC INTERFACE ${CMAKE_CURRENT_SOURCE_DIR}/grpc_handoffs.cc)
endif()
