find_package(tomlplusplus REQUIRED)

baton_library(baton_cli
  SOURCES client.cc explain.cc guest.cc free_ports.cc local_cluster.cc processes.cc quantities.cc screen.cc table.cc views.cc
          backup.cc vm_group.cc workload_file.cc
  USES baton_store baton_timelines xxhash baton_base baton_security_grpc baton_services absl::strings absl::time fmt::fmt tomlplusplus::tomlplusplus)

baton_program(baton
  SOURCES main.cc record_commands.cc context.cc flags.cc cluster_commands.cc completion_command.cc drain_commands.cc
          guest_commands.cc host_commands.cc migration_commands.cc revocation_commands.cc vm_commands.cc
          bandwidth_commands.cc
          cordon_commands.cc reboot_check.cc
  USES baton_cli CLI11::CLI11)
target_compile_definitions(baton PRIVATE BATON_VERSION="${PROJECT_VERSION}")
