find_package(tomlplusplus REQUIRED)

# The main.cc of baton-controller joins the first to the service, and that of baton the second.
baton_library(baton_behaviour_checks
  SOURCES validation.cc
  USES baton_base baton_messages absl::status fmt::fmt)

baton_library(baton_behaviour_flags
  SOURCES behaviour_flags.cc variety.cc workload_file.cc
  USES baton_cli baton_settings tomlplusplus::tomlplusplus)
