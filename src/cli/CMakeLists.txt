baton_library(baton_cli
  SOURCES backup.cc client.cc end_of_work.cc hook.cc tethers.cc token_file.cc watchdog.cc
          fencing/device_text.cc local/console.cc output/fencing_views.cc
          commands/real_guests/remote_console.cc
          local/free_ports.cc local/guest.cc local/local_cluster.cc local/local_zone.cc
          local/processes.cc local/vm_group.cc
          output/explain.cc output/policy_views.cc output/real_guest_views.cc
          output/rollout_views.cc output/screen.cc output/table.cc output/views.cc
          zone/description.cc zone/locate.cc zone/shares.cc zone/steward.cc zone/zone.cc
  USES baton_store baton_timelines xxhash baton_base baton_security_grpc baton_services absl::strings absl::time
       baton_mount_check baton_qemu_settings fmt::fmt)
find_package(tomlplusplus REQUIRED)
target_link_libraries(baton_cli PRIVATE tomlplusplus::tomlplusplus)

find_package(pugixml REQUIRED)
baton_library(baton_libvirt
  SOURCES libvirt/disks.cc libvirt/domain.cc libvirt/files.cc libvirt/machine.cc libvirt/nics.cc libvirt/users.cc
          libvirt/pci.cc libvirt/xml.cc
  USES baton_qemu_probe absl::strings pugixml::pugixml)

baton_program(baton
  SOURCES main.cc
          commands/bandwidth_commands.cc certificate_names.cc commands/cluster_commands.cc commands/completion_command.cc commands/context.cc
          commands/cordon_commands.cc commands/drain_commands.cc commands/flags.cc commands/guest_commands.cc
          commands/host_commands.cc commands/migration_commands.cc commands/reboot_check.cc commands/record_commands.cc
          commands/label_command.cc commands/revocation_commands.cc commands/storage_commands.cc commands/vm_commands.cc
          fencing/commands.cc fencing/events_command.cc fencing/restart_command.cc
          commands/real_guests/commands.cc commands/real_guests/import_command.cc local/real_guest_flags.cc
          commands/real_guests/import_storage.cc
          commands/policy_commands.cc rollouts/commands.cc rollouts/worker.cc
          commands/zone/commands.cc commands/zone/drains.cc commands/zone/parts.cc commands/zone/routing.cc
          rollouts/across_cells.cc rollouts/crew.cc
  USES baton_cli baton_libvirt baton_qemu_probe baton_settings
  SIMULATION baton_behaviour_flags)
