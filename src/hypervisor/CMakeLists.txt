# What the agent and a VM's processes both use. Like baton_vm_messages, it names no Protobuf runtime.
baton_library(baton_vm_link
  SOURCES available_memory.cc disk/disk.cc
          ipc/agent_link.cc ipc/beat_process.cc ipc/channel.cc ipc/memory_file.cc ipc/run_folder.cc
          ipc/shared_layout.cc ipc/spawn.cc ipc/vm_arguments.cc
  USES baton_base baton_vm_messages Threads::Threads)

# It has no I/O, so the simulator links it too.
baton_library(baton_handover
  SOURCES handover/destination.cc handover/failure.cc handover/handover.cc handover/source.cc
  USES baton_base baton_vm_messages)

baton_program(baton-disk SOURCES disk/main.cc USES baton_base baton_storage_folder)
add_dependencies(baton_vm_link baton-disk)
# Every checkpoint starts one. Sanitizers need their shared libraries.
if(NOT BATON_SANITIZE)
  target_link_options(baton-disk PRIVATE -static -Wl,--gc-sections)
endif()

baton_library(baton_process_hypervisor
  SOURCES client/mapped_state.cc client/process_hypervisor.cc client/process_locks.cc client/reservations.cc
          client/shared_dirty_log.cc client/unsupported_vms.cc client/vm_process.cc
  USES baton_vm_link Boost::boost xxhash protobuf::libprotobuf)
