add_subdirectory(tcp)

# Sharing a link, with no I/O.
baton_library(baton_scheduler
  SOURCES outflow.cc path.cc right_of_way.cc scheduler.cc scheduler_pump.cc
  USES baton_migration)
