// Puts each device's stream back in order.
#include "migration/arrivals.h"

#include "hypervisor/shape.h"

namespace baton::migration {
namespace {

// The VM's process is woken to hash memory once this much has landed.
constexpr Bytes kWorthHashing = 512_KiB;
constexpr size_t kMaxAhead = 4096;

}  // namespace

Arrivals::Arrivals(const v1::VmSpec& spec, Bytes largest_device_window) {
  for (const v1::DeviceGroup* device : hypervisor::devices_of(spec)) {
    streams_.push_back({.window = hypervisor::window_size(*device, largest_device_window)});
  }
}

bool Arrivals::on_chunk(const peer::Chunk& chunk) {
  if (!chunk.has_device()) {
    if (chunk.pages().empty()) return true;
    ++memory_chunks_;
    untold_memory_ += Bytes{chunk.bytes()};
    return true;
  }
  if (chunk.device() >= streams_.size()) return false;
  Stream& stream = streams_[chunk.device()];
  const uint64_t limit = stream.taken + stream.window.count();
  if (chunk.offset() < stream.landed || chunk.offset() >= limit || chunk.bytes() > limit - chunk.offset()) return false;
  if (stream.ahead.size() == kMaxAhead ||
      !stream.ahead.emplace(chunk.offset(), chunk.offset() + chunk.bytes()).second) {
    return false;
  }
  while (!stream.ahead.empty() && stream.ahead.begin()->first <= stream.landed) {
    if (stream.ahead.begin()->first < stream.landed) return false;
    stream.landed = stream.ahead.begin()->second;
    stream.ahead.erase(stream.ahead.begin());
  }
  return true;
}

void Arrivals::on_taken(uint32_t device, uint64_t offset) {
  streams_.at(device).taken = offset;
}

bool Arrivals::take_news(vm::Load& load) {
  for (uint32_t number = 0; number < streams_.size(); ++number) {
    Stream& stream = streams_[number];
    if (std::exchange(stream.told, stream.landed) == stream.landed) continue;
    vm::Load::Device& device = *load.add_devices();
    device.set_device(number);
    device.set_offset(stream.landed);
  }
  if (load.devices().empty() && untold_memory_ < kWorthHashing) return false;
  load.set_memory(!std::exchange(untold_memory_, {}).none());
  return true;
}

bool Arrivals::consistent_with(const peer::Finish& finish) const {
  return memory_chunks_ <= finish.memory_chunks() &&
         static_cast<size_t>(finish.stream_ends_size()) == streams_.size() &&
         std::ranges::equal(streams_, finish.stream_ends(), std::less_equal{}, &Stream::landed);
}

bool Arrivals::complete(const peer::Finish& finish) const {
  return memory_chunks_ == finish.memory_chunks() &&
         std::ranges::equal(streams_, finish.stream_ends(), {}, &Stream::landed);
}

}  // namespace baton::migration
