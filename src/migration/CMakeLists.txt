baton_library(baton_migration
  SOURCES record.cc
  USES baton_base baton_messages fmt::fmt)
