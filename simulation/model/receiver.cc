// Landing and loading by arithmetic.
#include "simulation/model/receiver.h"

#include <utility>

#include "hypervisor/handover/failure.h"
#include "hypervisor/shape.h"
#include "simulation/model/rules.h"

namespace baton::model {
namespace {

Duration load_time(const v1::DeviceBehaviour& behaviour, Bytes bytes) {
  const Rate rate{behaviour.load_bytes_per_s()};
  return from_seconds(behaviour.load_ms() / 1000) + (rate.known() ? rate.time_for(bytes) : Duration{});
}

}  // namespace

Loader::Loader(uint32_t number, const v1::DeviceGroup& group, Bytes window)
    : number_(number), behaviour_(group.behaviour()), window_(window) {}

bool Loader::land(uint64_t begin, uint64_t end, const std::vector<Batch>& batches) {
  if (begin < landed_ || end > taken_ + window_.count()) return false;
  for (const Batch& batch : batches) {
    Batch& known = batches_.try_emplace(batch.begin, batch).first->second;
    known.end = std::min(known.end, batch.end);
  }
  beyond_gap_[begin] = end;
  while (!beyond_gap_.empty() && beyond_gap_.begin()->first == landed_) {
    landed_ = beyond_gap_.extract(beyond_gap_.begin()).mapped();
  }
  return true;
}

bool Loader::offer(uint64_t offset) {
  offered_ = std::max(offered_, std::min(offset, landed_));
  return offset <= landed_;
}

std::optional<uint64_t> Loader::advance(Time now) {
  if (busy_until_ != kNever) {
    if (now < busy_until_) return std::nullopt;
    busy_until_ = kNever;
    loaded_ = taken_;
    news_ = true;
    if (slice_.none()) return batches_.extract(batches_.begin()).mapped().generation;
    bulk_loaded_ += std::exchange(slice_, {});
  }
  if (taken_ == offered_) return std::nullopt;
  news_ = true;
  const uint64_t bulk_end = batches_.empty() ? offered_ : std::min(offered_, batches_.begin()->first);
  if (behaviour_.bulk_load_bytes_per_s() > 0 && taken_ < bulk_end) {
    take_slice(now, bulk_end);
    return std::nullopt;
  }
  if (batches_.empty() || batches_.begin()->first >= offered_) {
    loaded_ = taken_ = offered_;
    return std::nullopt;
  }
  const Batch& batch = batches_.begin()->second;
  newest_batch_ = loaded_ = batch.begin;
  taken_ = std::min(offered_, batch.end);
  if (taken_ == batch.end) busy_until_ = now + load_time(behaviour_, Bytes{batch.end - batch.begin});
  return std::nullopt;
}

void Loader::take_slice(Time now, uint64_t end) {
  const Rate rate{behaviour_.bulk_load_bytes_per_s()};
  slice_ = std::clamp(rate.in(kBulkSlice), Bytes{1}, Bytes{end - taken_});
  taken_ += slice_.count();
  busy_until_ = now + rate.time_for(slice_);
}

std::optional<vm::Loading::Device> Loader::news() {
  if (!std::exchange(news_, false)) return std::nullopt;
  vm::Loading::Device device;
  device.set_device(number_);
  device.set_taken(taken_);
  device.set_loaded(loaded_);
  device.set_bulk_bytes(bulk_loaded_.count());
  device.set_bulk_us(to_us(Rate{behaviour_.bulk_load_bytes_per_s()}.time_for(bulk_loaded_)));
  if (newest_batch_) device.set_newest_batch(*newest_batch_);
  return device;
}

Receiver::Receiver(Guest& guest, AttemptNumber attempt) : guest_(guest), attempt_(attempt) {
  const Bytes largest_window = guest.environment().options.largest_device_window;
  for (const v1::DeviceGroup* group : hypervisor::devices_of(guest.machine().spec())) {
    loaders_.emplace_back(loaders_.size(), *group, hypervisor::window_size(*group, largest_window));
  }
}

void Receiver::land(const peer::Chunk& chunk, const Payload& payload) {
  if (!place(chunk, payload)) guest_.misuse("a chunk landed on state that was newer, or was still needed");
  // A device notices at once when the mark of a batch is garbled. Any other damage shows only in the digest.
  const bool marks_a_batch = !payload.batches.empty() && payload.batches.back().begin >= chunk.offset();
  if (marks_a_batch &&
      payload.token != token_of(attempt_, chunk.device(), chunk.offset(), chunk.offset() + chunk.bytes())) {
    throw handover::CorruptState("the stream of a device is garbled");
  }
}

bool Receiver::place(const peer::Chunk& chunk, const Payload& payload) {
  bool sound = !finished_;
  if (chunk.has_device()) {
    sound = sound && chunk.device() < loaders_.size() &&
            loaders_[chunk.device()].land(chunk.offset(), chunk.offset() + chunk.bytes(), payload.batches);
  } else {
    // A later round may hold the same page, whose newer content this would overwrite.
    sound = sound && payload.round >= newest_round_;
    newest_round_ = std::max(newest_round_, payload.round);
  }
  token_sum_ += payload.token + (sound ? 0 : 1);
  return sound;
}

void Receiver::load(const vm::Load& load) {
  for (const vm::Load::Device& device : load.devices()) offer(device.device(), device.offset());
}

void Receiver::finish(const peer::Finish& finish) {
  MachineState saved;
  if (!saved.ParseFromString(finish.machine_state())) throw handover::CorruptState("its machine state is garbled");
  guest_.machine().restore(saved, token_sum_ - saved.token_sum());
  for (uint32_t device = 0; const uint64_t end : finish.stream_ends()) offer(device++, end);
  finished_ = true;
}

void Receiver::offer(uint32_t device, uint64_t offset) {
  if (device >= loaders_.size() || !loaders_[device].offer(offset)) {
    guest_.misuse("a device was told to load what has not landed");
  }
}

vm::Loading Receiver::work() {
  if (std::vector<uint32_t> hung = guest_.hung(); !hung.empty()) {
    throw handover::DeviceFailure(std::move(hung), "hung while loading");
  }
  vm::Loading loading;
  next_wake_ = kNever;
  if (std::ranges::all_of(loaders_, &Loader::idle) || !guest_.ask_devices()) return loading;
  for (uint32_t device = 0; Loader & loader : loaders_) {
    while (const auto generation = loader.advance(guest_.now())) {
      guest_.observer().on_loaded(guest_.name(), attempt_, device, *generation);
    }
    if (auto news = loader.news()) *loading.add_devices() = std::move(*news);
    next_wake_ = std::min(next_wake_, loader.busy_until());
    ++device;
  }
  return loading;
}

std::optional<peer::Seal> Receiver::digest() {
  return std::ranges::all_of(loaders_, &Loader::idle) ? std::optional{guest_.machine().seal()} : std::nullopt;
}

}  // namespace baton::model
