baton_library(baton_series SOURCES series.cc)
baton_library(baton_holders SOURCES holders.cc USES baton_base baton_messages)
baton_library(baton_claims
  SOURCES claimant.cc former_name.cc guest_mark.cc journal_mark.cc memory_storage.cc mount.cc pause_timer.cc registry.cc
  USES baton_holders baton_series baton_base baton_messages absl::strings fmt::fmt)

add_subdirectory(folder)
