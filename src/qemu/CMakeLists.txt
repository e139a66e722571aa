baton_library(baton_qemu
  SOURCES launch.cc machine.cc monitor.cc receiver.cc sender.cc vm_loop.cc
  USES baton_handover baton_vm_link nlohmann_json::nlohmann_json xxhash protobuf::libprotobuf)

# It is not installed, and no host offers it: agents cannot carry QEMU's stream yet (journal/qemu-process.md).
add_executable(baton-qemu main.cc)
target_link_libraries(baton-qemu PRIVATE baton_qemu)
