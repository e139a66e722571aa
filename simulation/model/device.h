// A byte-free device on a source: what it has yet to write, and where its batches lie in its stream.
#pragma once

#include <deque>

#include "simulation/model/machine.h"
#include "simulation/model/payload.h"

namespace baton::model {

class Device {
 public:
  Device(const Machine& machine, uint32_t number, const v1::DeviceGroup& group, Bytes window);

  // Call these two once the machine has applied the input.
  void on_regrowth(Bytes bytes);
  void on_initial_shrink(Bytes bytes);
  void shrink_bulk(Bytes bytes);

  // Continues the stream.
  void read(const vm::Read::Device& request);
  // Its state can no longer change. Returns what the length of its stream will be.
  uint64_t stop();
  // Reports a regrowth once only.
  vm::DeviceStatus status();

  uint64_t generation() const { return machine_.device(number_, group_).generation(); }
  // Whether that part of the stream has been written, and is still in the window.
  bool holds(uint64_t begin, uint64_t end) const { return end <= offset_ && begin + window_.count() >= offset_; }
  std::vector<Batch> batches_in(uint64_t begin, uint64_t end) const;

 private:
  struct Pending {
    uint64_t generation;
    Bytes left;
    bool begun = false;
  };

  Bytes initial_left() const;
  Bytes bulk_left() const;
  void declare(Bytes bytes);
  void drop_oldest_pending(Bytes bytes);
  void write_initial(Bytes& room);
  Bytes write(Bytes wanted, Bytes& room);
  void catch_up_with_guest();

  const Machine& machine_;
  uint32_t number_;
  const v1::DeviceGroup& group_;
  Bytes window_;
  uint64_t offset_ = 0;
  std::deque<Pending> pending_;
  // Those that may still be in the window.
  std::deque<Batch> written_;
  // Bulk state as of `work_done_`: how much is dirty, and how much has been freed and not yet refilled.
  Duration work_done_;
  double dirty_;
  double freed_ = 0;
  Bytes final_left_;
  bool regrew_ = false;
  bool stopped_ = false;
};

}  // namespace baton::model
