find_package(tomlplusplus REQUIRED)

baton_library(baton_cli
  SOURCES backup.cc client.cc explain.cc free_ports.cc guest.cc local_cluster.cc processes.cc quantities.cc screen.cc
          table.cc views.cc vm_group.cc workload_file.cc
  USES baton_store baton_timelines xxhash baton_base baton_security_grpc baton_services absl::strings absl::time
       fmt::fmt tomlplusplus::tomlplusplus)

baton_program(baton
  SOURCES bandwidth_commands.cc cluster_commands.cc completion_command.cc context.cc cordon_commands.cc
          drain_commands.cc flags.cc guest_commands.cc host_commands.cc main.cc migration_commands.cc reboot_check.cc
          record_commands.cc revocation_commands.cc vm_commands.cc
  USES baton_cli CLI11::CLI11)
target_compile_definitions(baton PRIVATE BATON_VERSION="${PROJECT_VERSION}")
