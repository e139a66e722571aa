baton_test(storage_folder_test SOURCES folder_storage_test.cc mount_check_test.cc mount_rules_test.cc
  USES baton_folder_storage baton_mount_check Boost::headers protobuf::libprotobuf)
