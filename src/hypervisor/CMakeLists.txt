# What the agent and a VM's processes both use. Like baton_vm_messages, it names no Protobuf runtime.
baton_library(baton_vm_link
  SOURCES channel.cc memory_file.cc run_folder.cc shared_layout.cc spawn.cc
  USES baton_base baton_vm_messages Threads::Threads)

baton_library(baton_process_hypervisor
  SOURCES mapped_state.cc process_hypervisor.cc process_locks.cc reservations.cc shared_dirty_log.cc vm_process.cc
  USES baton_vm_link Boost::boost xxhash protobuf::libprotobuf)
