// One attempt as a byte-free destination's process holds it: what has landed, and what each device has loaded.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "hypervisor/handover/backend.h"
#include "simulation/model/guest.h"
#include "simulation/model/payload.h"

namespace baton::model {

// A device that takes its stream in order, and takes no more while it loads a batch or a slice of bulk state.
class Loader {
 public:
  Loader(uint32_t number, const v1::DeviceGroup& group, Bytes window);

  // Each of these two returns false if real bytes would have been overwritten, or read before they were there.
  bool land(uint64_t begin, uint64_t end, const std::vector<Batch>& batches);
  bool offer(uint64_t offset);

  // Takes what it can. Returns the generation that it has just finished loading, if any: then call it again.
  std::optional<uint64_t> advance(Time now);
  Time busy_until() const { return busy_until_; }
  bool idle() const { return loaded_ == offered_; }
  // Absent unless something has changed since the last call.
  std::optional<vm::Loading::Device> news();

 private:
  void take_slice(Time now, uint64_t end);

  uint32_t number_;
  const v1::DeviceBehaviour& behaviour_;
  Bytes window_;
  // loaded_ <= taken_ <= offered_ <= landed_, which is where the first gap begins.
  uint64_t loaded_ = 0;
  uint64_t taken_ = 0;
  uint64_t offered_ = 0;
  uint64_t landed_ = 0;
  // Both by where they begin: the ends of the parts that landed beyond the gap, and the batches not yet loaded.
  std::map<uint64_t, uint64_t> beyond_gap_;
  std::map<uint64_t, Batch> batches_;
  std::optional<uint64_t> newest_batch_;
  Time busy_until_ = kNever;
  // Of the bulk or final state that it is busy with; none while it is busy with a batch.
  Bytes slice_;
  Bytes bulk_loaded_;
  bool news_ = false;
};

class Receiver final : public handover::Receiver {
 public:
  Receiver(Guest& guest, AttemptNumber attempt);

  void land(const peer::Chunk& chunk, const Payload& payload);
  // Has the devices load what they can, and returns their news.
  vm::Loading work();
  Time next_wake() const { return next_wake_; }

  void load(const vm::Load& load) override;
  void finish(const peer::Finish& finish) override;
  std::optional<peer::Seal> digest() override;

 private:
  // Returns false if real bytes would have been garbled. The token sum then shows it too.
  bool place(const peer::Chunk& chunk, const Payload& payload);
  void offer(uint32_t device, uint64_t offset);

  Guest& guest_;
  AttemptNumber attempt_;
  std::vector<Loader> loaders_;
  Time next_wake_ = kNever;
  uint64_t newest_round_ = 0;
  uint64_t token_sum_ = 0;
  bool finished_ = false;
};

}  // namespace baton::model
