// One attempt as a byte-free source's process holds it: the dirty log and every device's stream.
#pragma once

#include <optional>
#include <vector>

#include "simulation/model/device.h"
#include "simulation/model/memory.h"

namespace baton::model {

class Outgoing {
 public:
  Outgoing(const Machine& machine, AttemptNumber attempt, Bytes largest_device_window);

  AttemptNumber attempt() const { return attempt_; }
  Memory& memory() { return memory_; }
  std::vector<Device>& devices() { return devices_; }

  // Enters stop-copy. Returns what the tokens of all the attempt's chunks will add up to.
  uint64_t stop();
  // Absent if the source does not hold what the chunk describes.
  std::optional<Payload> payload(const peer::Chunk& chunk) const;

 private:
  AttemptNumber attempt_;
  Memory memory_;
  std::vector<Device> devices_;
};

}  // namespace baton::model
