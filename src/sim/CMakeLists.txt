baton_proto(baton_sim_messages FILES baton/sim.proto USES baton_vm_messages)

baton_library(baton_sim
  SOURCES admission.cc agent_link.cc available_memory.cc checkpoint.cc destination.cc device.cc device_bank.cc
          device_shape.cc device_state.cc fold.cc guest_clock.cc guest_memory.cc guest_requests.cc guest_socket.cc
          hang_detector.cc hash.cc journal.cc machine.cc preallocator.cc process.cc region.cc schedule.cc source.cc
          stream_reader.cc stream_writer.cc vm_loop.cc vm_state.cc write_pattern.cc
  USES baton_sim_messages baton_vm_link)

# A host starts thousands of these, so they load no shared library. Sanitizers need theirs.
find_library(PROTOBUF_ARCHIVE libprotobuf.a REQUIRED)
if(BATON_SANITIZE)
  set(runtime protobuf::libprotobuf)
else()
  set(runtime ${PROTOBUF_ARCHIVE} -static -Wl,--gc-sections)
endif()

baton_program(baton-device SOURCES device_main.cc USES baton_sim ${runtime})
baton_program(baton-vm SOURCES vm_main.cc USES baton_sim ${runtime})
add_dependencies(baton-vm baton-device)
baton_program(baton-reference SOURCES reference_main.cc USES baton_sim absl::strings protobuf::libprotobuf)
