// What agents and VMs' processes alike need to know of the messages of proto/baton/peer.proto.
#pragma once

#include "baton/peer.pb.h"

namespace baton::peer {

// Its payload was thrown away, and only its size still counts.
inline void make_padding(peer::Chunk& chunk) {
  chunk.clear_pages();
  chunk.clear_device();
}

// It carries no state, and only measures the path.
inline bool is_padding(const Chunk& chunk) {
  return !chunk.has_device() && chunk.pages().empty();
}

// The size of its payload as it crosses the network.
inline uint64_t wire_bytes(const Chunk& chunk) {
  return chunk.compressed_bytes() != 0 ? chunk.compressed_bytes() : chunk.bytes();
}

// They name the same state of a VM.
inline bool operator==(const Seal& one, const Seal& other) {
  return one.step() == other.step() && one.digest() == other.digest();
}

}  // namespace baton::peer
