# What the agent and a VM's processes both use. Like baton_vm_messages, it names no Protobuf runtime.
baton_library(baton_vm_link
  SOURCES channel.cc disk.cc memory_file.cc run_folder.cc shared_layout.cc spawn.cc
  USES baton_base baton_vm_messages Threads::Threads)

baton_program(baton-disk SOURCES disk_main.cc USES baton_base)
add_dependencies(baton_vm_link baton-disk)
# Every checkpoint starts one. Sanitizers need their shared libraries.
if(NOT BATON_SANITIZE)
  target_link_options(baton-disk PRIVATE -static -Wl,--gc-sections)
endif()

baton_library(baton_process_hypervisor
  SOURCES mapped_state.cc process_hypervisor.cc process_locks.cc reservations.cc shared_dirty_log.cc vm_process.cc
  USES baton_vm_link Boost::boost xxhash protobuf::libprotobuf)
