baton_library(baton_claims
  SOURCES claim_timer.cc claimant.cc journal_marks.cc memory_storage.cc registry.cc
          former_name.cc
  USES baton_base baton_messages absl::strings fmt::fmt)

add_subdirectory(folder)
