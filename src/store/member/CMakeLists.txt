baton_proto(baton_member_service
  FILES baton/store_member.proto
  SERVICES baton/store_member.proto
  USES protobuf::libprotobuf PkgConfig::GRPC)

baton_library(baton_store_member
  SOURCES disk.cc erasures.cc etcd_admin.cc etcd_process.cc members.cc replay.cc reports.cc revoked.cc rules.cc
          write_ahead_log.cc kernel/ports.cc kernel/rename_guard.cc supervisor/old_values.cc
          supervisor/supervisor.cc supervisor/upkeep.cc
  USES baton_store baton_etcd_api baton_member_service baton_base baton_log baton_security_grpc absl::strings
       absl::random_random Boost::headers xxhash baton_service)

baton_program(baton-store SOURCES main.cc USES baton_store_member baton_control baton_settings fmt::fmt)
