// The source's side of the acknowledgment protocol: for each device, its latest request and whether that is answered.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace baton::switchover {

// Asks the destination to say when `device` has loaded its stream up to `offset`. The answer is an echo.
struct Request {
  uint64_t attempt = 0;
  uint32_t device = 0;
  // Counts from 1, for each device in each attempt.
  uint64_t number = 0;
  uint64_t offset = 0;

  bool operator==(const Request&) const = default;
};

enum class Verdict {
  kAccepted,
  // Late, repeated, or from an earlier attempt. It was true of state that is no longer the latest, or adds nothing.
  kStale,
  // A protocol error: end the attempt.
  kNeverAsked,
};

// Invariant: a device is answered only if the destination has loaded all the initial state that it has declared.
//
// A request is outstanding from the moment of regrowth, but its offset is known only once the new state has been
// read. So each request takes two calls: on_regrowth, then on_initial_read. Every device starts between the two.
// A `device` argument that is out of range throws std::out_of_range.
class Ledger {
 public:
  Ledger(uint64_t attempt, uint32_t devices);

  // Voids whatever the device was told before.
  void on_regrowth(uint32_t device);
  // The device has no initial state left to read, and its stream is `offset` long.
  // Returns the request to send, unless it has been returned before.
  std::optional<Request> on_initial_read(uint32_t device, uint64_t offset);
  // Takes anything that a peer might send.
  Verdict on_answer(const Request& answer);

  bool all_answered() const { return outstanding_ == 0; }
  bool answered(uint32_t device) const { return lines_.at(device).answered; }
  uint64_t latest_number(uint32_t device) const { return lines_.at(device).number; }
  // Empty until the latest request has its offset.
  std::optional<Request> latest(uint32_t device) const;
  uint32_t devices() const { return static_cast<uint32_t>(lines_.size()); }

 private:
  struct Line {
    uint64_t number = 1;
    std::optional<uint64_t> offset;
    bool answered = false;
  };

  uint64_t attempt_;
  std::vector<Line> lines_;
  uint32_t outstanding_;
};

}  // namespace baton::switchover
