baton_proto(baton_sim_messages FILES baton/sim.proto USES baton_vm_messages)

baton_library(baton_sim
  SOURCES base/hash.cc base/preallocator.cc base/region.cc base/write_pattern.cc
          device/device.cc device/device_bank.cc device/hang_detector.cc device/stream_reader.cc device/stream_writer.cc
          process/admission.cc process/guest_requests.cc process/guest_socket.cc
          process/guest_devices.cc process/journal_storage.cc
          process/machine.cc process/memory_loader.cc process/receiver.cc process/sender.cc process/vm_loop.cc
          state/checkpoint.cc state/device_shape.cc state/device_state.cc state/fold.cc state/guest_clock.cc
          state/guest_memory.cc state/journal.cc state/schedule.cc state/vm_state.cc
  USES baton_folder_storage baton_handover baton_journal baton_sim_messages baton_vm_link)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  target_sources(baton_sim PRIVATE base/hash_avx2.cc)
  set_source_files_properties(base/hash_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
endif()

# A host starts thousands of these, so they load no shared library. Sanitizers need theirs.
find_library(PROTOBUF_ARCHIVE libprotobuf.a REQUIRED)
if(BATON_SANITIZE)
  set(runtime protobuf::libprotobuf)
else()
  set(runtime ${PROTOBUF_ARCHIVE} -static -Wl,--gc-sections)
endif()

baton_program(baton-device SOURCES device/device_main.cc USES baton_sim ${runtime})
add_dependencies(baton-qemu baton-device)
baton_program(baton-vm SOURCES process/vm_main.cc USES baton_sim ${runtime})
add_dependencies(baton-vm baton-device)
baton_program(baton-reference SOURCES process/reference_main.cc USES baton_sim absl::strings protobuf::libprotobuf)
