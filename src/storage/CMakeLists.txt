baton_library(baton_claims
  SOURCES claimant.cc former_name.cc journal_mark.cc memory_storage.cc mount.cc pause_timer.cc registry.cc
  USES baton_base baton_messages absl::strings fmt::fmt)

add_subdirectory(folder)
