baton_test(migration_test
  SOURCES calming_test.cc claims_test.cc destination_test.cc device_watch_test.cc heavy_writer_test.cc journal_mark_test.cc
          real_guest_test.cc record_test.cc resume_test.cc regrowth_meter_test.cc script.cc source_test.cc storage_test.cc vfio_test.cc
          old_wishes_test.cc
  USES baton_migration)
