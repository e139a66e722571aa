// The dirty log of a byte-free VM. It counts pages, by what random writes would do on average, and names none.
#pragma once

#include <vector>

#include "hypervisor/hypervisor.h"
#include "simulation/model/machine.h"
#include "simulation/model/payload.h"

namespace baton::model {

// The pages that the guest writes to, each with a chance that follows a Zipf law.
class HotSet {
 public:
  HotSet(uint64_t pages, double skew);

  uint64_t pages() const { return pages_; }
  // How many different pages this many writes hit.
  double touched_by(double writes) const;

 private:
  // Pages of about the same rank, so that the cost depends on the logarithm of their number.
  struct Band {
    double pages;
    double chance;
  };

  uint64_t pages_;
  std::vector<Band> bands_;
};

class Memory final : public hypervisor::DirtyLog {
 public:
  Memory(const Machine& machine, AttemptNumber attempt);

  Bytes round_left() const override;
  Bytes dirtied() const override;
  Bytes sample_writes() override;
  void begin_round() override;
  // A chunk's "first page" is the number of pages that were taken before it.
  void take(Bytes most, peer::Chunk& chunk) override;

  Payload payload(const peer::Chunk& chunk) const;
  // A client has written to a page.
  void on_write() { ++client_writes_; }
  // The guest has stopped for good. Returns the token of all that has been taken and is still to be.
  uint64_t seal();

 private:
  uint64_t all_writes() const;
  double new_writes() const { return static_cast<double>(all_writes() - writes_at_round_); }
  uint64_t dirty_pages() const;
  // Of the round's hot pages, the share that has not been written again.
  double share_still_clean() const;
  void pass_over_rewritten();

  const Machine& machine_;
  AttemptNumber attempt_;
  HotSet hot_;
  uint64_t client_writes_ = 0;
  uint64_t writes_at_round_;
  uint64_t writes_at_sample_ = writes_at_round_;
  // The round: pages that are never written, then hot ones, which are what `round_writes_` writes touched.
  uint64_t cold_left_;
  uint64_t hot_left_;
  double round_writes_;
  uint64_t taken_ = 0;
  // What `taken_` was when each round after the first began.
  std::vector<uint64_t> round_starts_;
  bool sealed_ = false;
};

}  // namespace baton::model
