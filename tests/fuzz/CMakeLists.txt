baton_fuzzer(fuzz_compressed_chunks SOURCES compressed_chunks.cc USES baton_tcp_peers)
baton_fuzzer(fuzz_peer_frames SOURCES peer_frames.cc USES baton_tcp_peers)
baton_fuzzer(fuzz_qemu_packets SOURCES qemu_packets.cc USES baton_qemu_pages protobuf::libprotobuf)
baton_fuzzer(fuzz_resume SOURCES resume.cc USES baton_scheduler protobuf::libprotobuf)
baton_fuzzer(fuzz_vfio_devices SOURCES vfio_devices.cc USES baton_vfio_live protobuf::libprotobuf)
baton_fuzzer(fuzz_vm_inputs SOURCES vm_inputs.cc USES baton_sim protobuf::libprotobuf)
# These use a header that comes with Clang.
if(BATON_FUZZ)
  baton_fuzzer(fuzz_checkpoint SOURCES checkpoint.cc USES baton_sim protobuf::libprotobuf)
  # It looks for that program beside itself.
  add_custom_command(TARGET fuzz_checkpoint POST_BUILD
    COMMAND ${CMAKE_COMMAND} -E create_symlink $<TARGET_FILE:baton-disk> $<TARGET_FILE_DIR:fuzz_checkpoint>/baton-disk)
  baton_fuzzer(fuzz_device_stream SOURCES device_stream.cc USES baton_sim protobuf::libprotobuf)
endif()
