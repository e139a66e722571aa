// What has landed at a destination, and how far its devices have got with it.
#pragma once

#include <map>
#include <vector>

#include "base/units.h"
#include "baton/peer.pb.h"
#include "baton/vm.pb.h"

namespace baton::migration {

class Arrivals {
 public:
  // A device hears of what has landed for it within `patience`.
  Arrivals(const v1::VmSpec& spec, Bytes largest_device_window, Duration patience);

  // False if the chunk overlaps another or lies beyond its device's window, which is a protocol error.
  [[nodiscard]] bool on_chunk(const peer::Chunk& chunk, uint32_t channel);
  void on_progress(uint32_t device, uint64_t taken, uint64_t loaded);
  // The source wants to know when the device has loaded up to there, so that much is never kept from it.
  void on_question(uint32_t device, uint64_t offset);
  // Fills in what the VM's process should hear of now. False if there is too little to wake it for until `news_due`.
  bool take_news(Time now, bool urgent, vm::Load& load);
  Time news_due() const { return news_due_; }

  // Whether a Finish could describe this attempt, and whether all that it describes is here.
  bool consistent_with(const peer::Finish& finish) const;
  bool complete(const peer::Finish& finish) const;
  uint32_t devices() const { return static_cast<uint32_t>(streams_.size()); }
  // What a source needs in order to resume: see peer::Resumed; and how far every device has got.
  const std::vector<uint64_t>& by_channel() const { return by_channel_; }
  peer::Loading progress() const;

 private:
  struct Stream {
    Bytes window;
    uint64_t taken = 0;
    uint64_t loaded = 0;
    // The VM's process knows of everything below `told`, and there is no gap below `landed`.
    uint64_t told = 0;
    uint64_t landed = 0;
    uint64_t asked = 0;
    Time in_use_until{};
    // From start to end, of chunks that passed others.
    std::map<uint64_t, uint64_t> ahead;
  };

  bool devices_are_worth_a_wake(Time now);

  Duration patience_;
  std::vector<Stream> streams_;
  Time told_at_ = Time::min();
  Time news_due_ = kNever;
  std::vector<uint64_t> by_channel_;
  uint64_t memory_chunks_ = 0;
  Bytes untold_memory_;
};

}  // namespace baton::migration
