// A destination device's side of its stream: applies records, and takes its time to load them.
#pragma once

#include <functional>
#include <optional>

#include "baton/vm.pb.h"
#include "simulation/vm/device/stream.h"
#include "simulation/vm/state/device_state.h"

namespace baton::sim {

// It trusts nothing in the stream.
class StreamReader {
 public:
  // Called with a batch's generation when it is loaded, before anything else can learn of that.
  using OnLoaded = std::function<void(uint64_t generation)>;

  StreamReader(const DeviceState& state, Window window, const v1::DeviceBehaviour& behaviour, OnLoaded on_loaded);

  // Goes on until it reaches `landed`, or has a batch or a slice of bulk state to load, or finds the stream garbled.
  void read(uint64_t landed, const std::function<Time()>& clock);

  // Sets all but `device`.
  vm::Loading::Device progress() const;
  // When the batch or slice in hand will be loaded.
  std::optional<Time> loaded_at() const { return loaded_at_; }
  bool garbled() const { return garbled_; }

 private:
  void read_header(uint64_t available);
  bool accepts_header() const;
  void obey_header();
  void read_content(uint64_t available);
  void read_slice(uint64_t landed, const std::function<Time()>& clock);
  void read_record(uint64_t available);
  Duration load_time() const;

  const DeviceState& state_;
  const Window window_;
  const double load_ms_;
  const Rate load_rate_;
  const Rate bulk_rate_;
  const OnLoaded on_loaded_;

  uint64_t taken_ = 0;
  bool garbled_ = false;

  // The record in hand: where it began, and how much of its content has come and is yet to.
  RecordHeader header_;
  uint64_t record_offset_ = 0;
  uint64_t content_read_ = 0;
  uint64_t content_left_ = 0;

  std::optional<uint64_t> newest_batch_;
  // From a batch's first record until it is loaded.
  bool in_batch_ = false;
  Bytes batch_size_;
  bool batch_complete_ = false;
  std::optional<Time> loaded_at_;

  // The bulk or final state that has been taken and is not yet loaded, and when its load began.
  struct Slice {
    uint64_t offset = 0;
    Bytes size;
    Time began;
  };
  std::optional<Slice> slice_;
  Bytes bulk_loaded_;
  Duration bulk_time_{};
};

}  // namespace baton::sim
