// A device's stream by arithmetic.
#include "simulation/model/device.h"

#include <cmath>

namespace baton::model {
namespace {

// What marks a batch in the stream, so that even an empty one has a place there.
constexpr Bytes kBatchMark{32};

}  // namespace

Device::Device(const Machine& machine, uint32_t number, const v1::DeviceGroup& group, Bytes window)
    : machine_(machine),
      number_(number),
      group_(group),
      window_(window),
      work_done_(machine.work_done()),
      dirty_(static_cast<double>(group.state_bytes())),
      final_left_(group.final_bytes()) {
  declare(Bytes{machine.device(number, group).initial_bytes()});
}

void Device::on_regrowth(Bytes bytes) {
  // New content replaces the oldest, which need no longer be sent if it has not been yet.
  const Bytes size{machine_.device(number_, group_).initial_bytes()};
  drop_oldest_pending(initial_left() + bytes - size - kBatchMark * pending_.size());
  declare(bytes);
  // A batch that was wholly replaced before it began is never sent at all.
  const uint64_t newest = generation();
  std::erase_if(pending_, [newest](const Pending& batch) {
    return !batch.begun && batch.left <= kBatchMark && batch.generation != newest;
  });
  regrew_ = true;
}

void Device::on_initial_shrink(Bytes bytes) {
  drop_oldest_pending(bytes);
}

void Device::shrink_bulk(Bytes bytes) {
  catch_up_with_guest();
  const double present = static_cast<double>(group_.state_bytes()) - freed_;
  if (present <= 0) return;
  const double freed = std::min(present, bytes.real());
  dirty_ *= 1 - freed / present;
  freed_ += freed;
}

void Device::read(const vm::Read::Device& request) {
  catch_up_with_guest();
  Bytes room = Bytes{request.limit()} - Bytes{offset_};
  write_initial(room);
  if (!request.initial_only()) {
    dirty_ -= write(bulk_left(), room).real();
    if (stopped_) final_left_ -= write(final_left_, room);
  }
  while (!written_.empty() && written_.front().end < (Bytes{offset_} - window_).count()) written_.pop_front();
}

uint64_t Device::stop() {
  catch_up_with_guest();
  dirty_ = bulk_left().real();
  stopped_ = true;
  return offset_ + (initial_left() + bulk_left() + final_left_).count();
}

vm::DeviceStatus Device::status() {
  catch_up_with_guest();
  vm::DeviceStatus status;
  status.set_device(number_);
  status.set_offset(offset_);
  status.set_initial_bytes(initial_left().count());
  status.set_dirty_bytes(bulk_left().count());
  status.set_stop_copy_bytes(final_left_.count());
  status.set_regrew(std::exchange(regrew_, false));
  status.set_ended(stopped_ && (initial_left() + bulk_left() + final_left_).none());
  return status;
}

std::vector<Batch> Device::batches_in(uint64_t begin, uint64_t end) const {
  std::vector<Batch> batches;
  std::ranges::copy_if(written_, std::back_inserter(batches),
                       [=](const Batch& batch) { return batch.begin < end && batch.end > begin; });
  return batches;
}

Bytes Device::initial_left() const {
  Bytes left;
  for (const Pending& batch : pending_) left += batch.left;
  return left;
}

Bytes Device::bulk_left() const {
  return Bytes{static_cast<uint64_t>(std::max(dirty_, 0.0))};
}

void Device::declare(Bytes bytes) {
  pending_.push_back({.generation = generation(), .left = bytes + kBatchMark});
}

void Device::drop_oldest_pending(Bytes bytes) {
  for (Pending& batch : pending_) {
    const Bytes dropped = std::min(bytes, batch.left - kBatchMark);
    batch.left -= dropped;
    bytes -= dropped;
  }
}

void Device::write_initial(Bytes& room) {
  while (!pending_.empty() && !room.none()) {
    Pending& batch = pending_.front();
    if (!std::exchange(batch.begun, true)) written_.push_back({.begin = offset_, .generation = batch.generation});
    batch.left -= write(batch.left, room);
    if (!batch.left.none()) return;
    written_.back().end = offset_;
    pending_.pop_front();
  }
}

Bytes Device::write(Bytes wanted, Bytes& room) {
  const Bytes written = std::min(wanted, room);
  room -= written;
  offset_ += written.count();
  return written;
}

// The guest's writes fall evenly over the bulk state, so what is clean or free dwindles exponentially.
void Device::catch_up_with_guest() {
  const Duration elapsed = machine_.work_done() - std::exchange(work_done_, machine_.work_done());
  const double size = static_cast<double>(group_.state_bytes());
  const double written = group_.behaviour().dirty_bytes_per_s() * to_seconds(elapsed);
  if (size == 0 || written == 0) return;
  const double untouched = std::exp(-written / size);
  dirty_ = size - (size - dirty_) * untouched;
  freed_ *= untouched;
}

}  // namespace baton::model
