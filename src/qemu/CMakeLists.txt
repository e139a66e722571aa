# Controllers and the command line use this one too.
baton_library(baton_qemu_settings
  SOURCES settings/changes.cc settings/cpu.cc settings/identity.cc settings/images.cc
          settings/levels.cc settings/nics.cc settings/settings.cc settings/vfio.cc
  USES baton_base baton_vm_messages fmt::fmt xxhash)

# An agent asks QEMU what it can do.
pkg_check_modules(MNL REQUIRED IMPORTED_TARGET GLOBAL libmnl)
pkg_check_modules(LZMA REQUIRED IMPORTED_TARGET GLOBAL liblzma)
baton_library(baton_qemu_probe
  SOURCES process/confinement.cc images/image_file.cc process/launch.cc machine/monitor.cc
          disk/formats.cc machine/probe.cc network/links.cc process/diverted_syncs.cc process/tool.cc
          hardware/firmware.cc
  USES baton_qemu_settings baton_vm_link absl::strings nlohmann_json::nlohmann_json PkgConfig::LZMA PkgConfig::MNL)

# An agent finds its host's real devices, and each guest's process takes some.
baton_library(baton_vfio
  SOURCES vfio/assignment.cc vfio/device.cc vfio/driver.cc vfio/examination.cc vfio/host_settings.cc vfio/inventory.cc
          vfio/preparation.cc
  USES baton_qemu_settings baton_vm_link absl::strings xxhash)

# It is loaded into QEMU, which has neither a C++ runtime nor a sanitizer's. baton-qemu carries it within itself.
add_library(baton_shim MODULE shim/flash.cc shim/reclaim.cc shim/shared_page.cc shim/shim.cc shim/threads.cc
                              shim/vfio.cc)
target_include_directories(baton_shim PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(baton_shim PRIVATE -fno-sanitize=all -fno-exceptions -fvisibility=hidden)
target_link_options(baton_shim PRIVATE -fno-sanitize=all -s)
set(shim_file ${CMAKE_CURRENT_BINARY_DIR}/libbaton_shim.so)
set_source_files_properties(shim/shim_link.cc PROPERTIES OBJECT_DEPENDS ${shim_file}
                            COMPILE_DEFINITIONS BATON_SHIM_FILE="${shim_file}")

baton_library(baton_qemu_pages
  SOURCES pages/allocator.cc pages/arriving_pages.cc pages/frame_reader.cc pages/huge_pages.cc pages/leaving_pages.cc
          pages/missed_writes.cc pages/page_hashes.cc pages/splitter.cc pages/zero_reclaimer.cc
  USES baton_handover baton_vm_link xxhash)

baton_library(baton_vfio_live
  SOURCES vfio/live/bank.cc vfio/live/function.cc vfio/live/loan.cc vfio/live/receiver.cc vfio/live/sender.cc
  USES baton_qemu_pages baton_vfio)

baton_library(baton_qemu
  SOURCES cache_mode.cc device_port.cc dirty_estimate.cc name_check.cc power_off_note.cc receiver.cc
          sender.cc vm_loop.cc whole_vm.cc
          claims/claim_watch.cc claims/mark_raiser.cc
          comparison/incoming_socket.cc comparison/memory_digest.cc comparison/verdict.cc
          disk/boot_file.cc disk/flush_times.cc disk/flusher.cc disk/sync_relay.cc
          hardware/clock_setter.cc hardware/pci.cc machine/disk_devices.cc unsent_state.cc
          machine/command_line.cc machine/disks.cc machine/halt_watch.cc
          images/bases.cc machine/heard_errors.cc images/image_digests.cc images/image_users.cc
          machine/images.cc machine/machine.cc machine/run_history.cc process/throttle.cc network/nic.cc
          console/console.cc console/serial_line.cc process/spare_threads.cc
          network/linux_bridge.cc network/open_vswitch.cc shim/shim_link.cc
  USES baton_holders baton_qemu_pages baton_log baton_messages baton_qemu_probe baton_storage_folder baton_vfio_live xxhash
       protobuf::libprotobuf)
add_dependencies(baton_qemu baton_shim)

baton_program(baton-qemu SOURCES main.cc USES baton_qemu SIMULATION baton_sim)
