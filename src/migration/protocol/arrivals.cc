// Puts each device's stream back in order.
#include "migration/protocol/arrivals.h"

#include "hypervisor/peer_messages.h"
#include "hypervisor/shape.h"

namespace baton::migration {
namespace {

// The VM's process is woken, to hash memory or to load devices, once this much has landed.
constexpr Bytes kWorthAWake = 512_KiB;
constexpr size_t kMaxAhead = 4096;

}  // namespace

Arrivals::Arrivals(const v1::VmSpec& spec, Bytes largest_device_window, Duration patience) : patience_(patience) {
  for (const v1::DeviceGroup* device : hypervisor::devices_of(spec)) {
    streams_.push_back({.window = hypervisor::window_size(*device, largest_device_window)});
  }
}

bool Arrivals::on_chunk(const peer::Chunk& chunk, uint32_t channel) {
  if (is_padding(chunk)) return true;
  if (by_channel_.size() < channel) by_channel_.resize(channel);
  ++by_channel_.at(channel - 1);
  if (!chunk.has_device()) {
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

void Arrivals::on_progress(uint32_t device, uint64_t taken, uint64_t loaded) {
  streams_.at(device).taken = taken;
  streams_.at(device).loaded = loaded;
}

peer::Loading Arrivals::progress() const {
  peer::Loading loading;
  for (uint32_t number = 0; number < streams_.size(); ++number) {
    peer::Loading::Device& device = *loading.add_devices();
    device.set_device(number);
    device.set_taken(streams_[number].taken);
    device.set_loaded(streams_[number].loaded);
  }
  return loading;
}

void Arrivals::on_question(uint32_t device, uint64_t offset) {
  if (device < streams_.size()) streams_[device].asked = offset;
}

// The source can go on sending while half of the windows that it is using are free.
bool Arrivals::devices_are_worth_a_wake(Time now) {
  Bytes untold;
  Bytes windows;
  bool answers = false;
  for (Stream& stream : streams_) {
    if (stream.told != stream.landed) stream.in_use_until = now + 4 * patience_;
    if (now < stream.in_use_until) windows += stream.window;
    untold += Bytes{stream.landed - stream.told};
    answers |= stream.told < stream.asked && stream.asked <= stream.landed;
  }
  if (untold.none()) return false;
  news_due_ = told_at_ + patience_;
  return answers || untold >= std::min(windows / 2, kWorthAWake) || now >= news_due_;
}

bool Arrivals::take_news(Time now, bool urgent, vm::Load& load) {
  const bool devices_due = devices_are_worth_a_wake(now) || (urgent && news_due_ != kNever);
  if (!devices_due && untold_memory_ < kWorthAWake) return false;
  news_due_ = kNever;
  told_at_ = now;
  for (uint32_t number = 0; number < streams_.size(); ++number) {
    Stream& stream = streams_[number];
    if (std::exchange(stream.told, stream.landed) == stream.landed) continue;
    vm::Load::Device& device = *load.add_devices();
    device.set_device(number);
    device.set_offset(stream.landed);
  }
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
