// Both sides of the legacy protocol: one marker a device, and one anonymous acknowledgment an attempt.
#pragma once

#include <optional>
#include <vector>

#include "switchover/ledger.h"

namespace baton::switchover {

// Lets a Ledger be answered by a legacy destination. There is one acknowledgment to spend, so spend it last:
// it then covers every regrowth so far.
class LegacyMarkers {
 public:
  // The markers to send: every device's latest request. Nothing if one has no offset yet, or they are spent.
  std::optional<std::vector<Request>> spend(const Ledger& ledger);
  // The acknowledgment arrived. Returns the answers that it stands for, to be given to the ledger; or nothing if
  // none was due, which is a protocol error.
  std::optional<std::vector<Request>> on_acknowledgment() const { return spent_on_; }

  bool spent() const { return spent_on_.has_value(); }
  // The devices that have regrown since. With any, this attempt can never switch over.
  std::vector<uint32_t> voided_by(const Ledger& ledger) const;

 private:
  std::optional<std::vector<Request>> spent_on_;
};

// Answers a legacy source once, as it expects, and notices when that answer has stopped being true.
class LegacyResponder {
 public:
  explicit LegacyResponder(uint32_t devices) : lines_(devices) {}

  // False for an unknown device or a second marker, which is a protocol error.
  [[nodiscard]] bool on_marker(uint32_t device, uint64_t offset);
  void on_loaded(uint32_t device, uint64_t offset);
  // The device has met a batch of initial state that begins at `offset`.
  void on_batch(uint32_t device, uint64_t offset);

  // True once: when every device has loaded up to its marker.
  bool take_acknowledgment();
  // The devices with initial state behind their marker. The source will switch over regardless, so refuse it.
  std::vector<uint32_t> regrown() const;

 private:
  struct Line {
    std::optional<uint64_t> marker;
    std::optional<uint64_t> newest_batch;
    uint64_t loaded = 0;
  };

  std::vector<Line> lines_;
  bool acknowledged_ = false;
};

}  // namespace baton::switchover
