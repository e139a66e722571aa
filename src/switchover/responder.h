// The destination's side of the acknowledgment protocol: answers each request once its device has loaded that far.
#pragma once

#include <cstddef>
#include <vector>

#include "switchover/ledger.h"

namespace baton::switchover {

class Responder {
 public:
  // Only the latest request can open the gate, so older ones are dropped beyond this many a device.
  static constexpr size_t kMaxWaiting = 16;

  Responder(uint64_t attempt, uint32_t devices);

  // False if it is not of this attempt's devices, which is a protocol error.
  [[nodiscard]] bool on_request(const Request& request);
  // The device has loaded, not merely received, its stream up to `offset`.
  void on_loaded(uint32_t device, uint64_t offset);
  // The answers that have become due since the last call.
  std::vector<Request> take_answers();

 private:
  struct Line {
    uint64_t loaded = 0;
    // By number.
    std::vector<Request> waiting;
  };

  uint64_t attempt_;
  std::vector<Line> lines_;
  std::vector<Request> due_;
};

}  // namespace baton::switchover
