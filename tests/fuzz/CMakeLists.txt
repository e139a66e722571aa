baton_fuzzer(fuzz_peer_frames SOURCES peer_frames.cc USES baton_frames)
