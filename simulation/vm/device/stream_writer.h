// A source device's side of its stream: what is pending, and the order in which it goes.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "baton/vm.pb.h"
#include "simulation/vm/device/block_set.h"
#include "simulation/vm/device/stream.h"
#include "simulation/vm/state/device_state.h"

namespace baton::sim {

// Initial state goes first, then news of freed blocks, then bulk state, and final state once the device has stopped.
class StreamWriter {
 public:
  // All the state is pending. It watches the state for changes until it is destroyed.
  StreamWriter(DeviceState& state, Window window, uint64_t generation);
  StreamWriter(const StreamWriter&) = delete;
  ~StreamWriter();

  // The state's newest initial blocks belong to this generation.
  void on_regrown(uint64_t generation);
  void stop() { stopped_ = true; }

  void write(uint64_t limit, bool initial_only);
  // Sets `offset`, `ended` and the estimates.
  vm::DeviceStatus status() const;

 private:
  // Positions in the log of initial state. Those before the log's tail were replaced or freed, and are never sent.
  struct Batch {
    uint64_t generation = 0;
    uint64_t next = 0;
    uint64_t end = 0;
    bool begun = false;
  };

  void on_change(DeviceState::Change change, Part part, uint64_t block);
  uint64_t blocks_left(const Batch& batch) const;
  RecordHeader next_initial_record(uint64_t room);
  std::optional<RecordHeader> next_other_record(uint64_t room);
  uint64_t blocks_that_fit(Part part, uint64_t room) const;
  void append(RecordHeader header, uint64_t room);
  void append(std::span<const std::byte> bytes);

  DeviceState& state_;
  const Window window_;
  uint64_t offset_ = 0;
  bool stopped_ = false;

  std::deque<Batch> batches_;
  uint64_t batched_up_to_;
  // By part.
  std::vector<BlockSet> written_;
  std::vector<BlockSet> freed_;

  // The rest of a record that the limit cut short.
  std::vector<std::byte> carried_;
  bool carrying_initial_ = false;
};

}  // namespace baton::sim
