// The sizes and times by which an agent shares its link.
#pragma once

#include "base/units.h"
#include "transport/peers.h"

namespace baton::transport {

// The defaults suit real bytes. Hosts whose VMs have none use far larger grains, to make fewer events.
struct Tuning {
  // The delay that the hosts' own scheduling may cause. Most of the transport's times are multiples of it.
  Duration slack = 1ms;
  Bytes smallest_chunk = 8_KiB;
  // A chunk of this size costs the two hosts little more than a small one does.
  Bytes worthwhile_chunk = 64_KiB;
  Bytes largest_chunk = 1_MiB;
  // See hypervisor::window_size. Both ends must agree on it.
  Bytes largest_device_window = 8_MiB;
  // A link whose window has grown past a multiple of this uses that many channels, up to `channels`.
  Bytes window_per_channel = 512_KiB;
  Channel channels = 8;
  // A host that sends faster than this keeps its chunks off the agent's own thread.
  Rate one_thread = Rate::of(150_MiB, 1s);
  // Off only where control frames overtake every chunk. Round trips then need no probes, and no part of a pause is
  // kept for the grant's wait.
  bool control_meets_queues = true;
  // How often an attempt is looked at when nothing has happened to it.
  Duration tick = 50ms;
  Duration ping_every = 250ms;
  // A link that has been silent for this long is down.
  Duration silence = 3s;
};

}  // namespace baton::transport
