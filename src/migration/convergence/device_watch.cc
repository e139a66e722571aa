// Keeps the figures that the gate and the stall detector work from.
#include "migration/convergence/device_watch.h"

#include <fmt/format.h>

#include <utility>

#include "hypervisor/shape.h"
#include "migration/flow.h"

namespace baton::migration {
namespace {

// A device that regrows faster than it loads has an ever longer queue. Past this, its newest batches are merged.
constexpr size_t kMaxBatches = 256;

Time load_began(const DeviceWatch::Device& device) {
  return std::max(device.loading.front().read_at, device.last_loaded_at);
}

void add_batch(DeviceWatch::Device& device, uint64_t end, Time now) {
  if (end <= (device.loading.empty() ? device.loaded : device.loading.back().end)) return;
  if (device.loading.size() < kMaxBatches) return device.loading.push_back({end, now});
  device.loading.back().end = end;
  ++device.loading.back().count;
}

// What has been read after the device's newest batch of initial state, and is not yet loaded. What lies before that
// batch is part of the wait for its acknowledgment.
Bytes bulk_backlog(const DeviceWatch::Device& device) {
  if (device.declared) return {};
  return device.loading.empty() ? device.unloaded() : Bytes{device.offset} - Bytes{device.loading.back().end};
}

int64_t count_batches(const std::vector<DeviceWatch::Batch>& batches) {
  int64_t count = 0;
  for (const DeviceWatch::Batch& batch : batches) count += batch.count;
  return count;
}

void finish_loads(DeviceWatch::Device& device, Time now) {
  const auto is_loaded = [&](const DeviceWatch::Batch& batch) { return batch.end <= device.loaded; };
  if (device.loading.empty() || !is_loaded(device.loading.front())) return;
  const Duration took = now - load_began(device);
  const bool is_timed = !std::exchange(device.load_is_untimed, false) || !device.load_time;
  if (is_timed) device.whole_load_time = took / device.loading.front().count;
  const int64_t before = count_batches(device.loading);
  std::erase_if(device.loading, is_loaded);
  if (is_timed) device.load_time = took / (before - count_batches(device.loading));
  device.last_loaded_at = now;
  if (device.has_batch_since) device.last_load = now - *std::exchange(device.has_batch_since, std::nullopt);
}

}  // namespace

DeviceWatch::DeviceWatch(const v1::VmSpec& spec)
    : stop_time_(hypervisor::stop_time(spec)), resume_time_(hypervisor::resume_time(spec)) {
  for (const v1::DeviceGroup* group : hypervisor::devices_of(spec)) {
    devices_.push_back({.can_regrow = group->can_regrow(),
                        .final_size = Bytes{group->final_bytes()},
                        .stop_time = hypervisor::stop_time(*group),
                        .resume_time = hypervisor::resume_time(*group)});
  }
}

void DeviceWatch::on_silence(Time now) {
  for (Device& device : devices_) {
    if (device.loading.empty()) continue;
    device.load_is_untimed = true;
    device.last_loaded_at = now;
    device.has_batch_since.reset();
  }
}

void DeviceWatch::on_status(Time now, const vm::DeviceStatus& status) {
  Device& device = devices_.at(status.device());
  const uint64_t end_of_declared = device.offset + device.initial.count();
  device.offset = status.offset();
  if (status.regrew()) {
    // A device whose window is full may never be read dry. Where its last batch ends can then only be estimated.
    if (device.declared && !device.unloaded().none()) add_batch(device, end_of_declared, now);
    device.declared = true;
    ++device.regrowths;
    ++regrowths_;
    device.last_regrowth_at = now;
  }
  device.believable = is_believable(status);
  if (!device.believable) return;
  device.initial = Bytes{status.initial_bytes()};
  device.dirty = Bytes{status.dirty_bytes()};
  device.stop_copy = Bytes{status.stop_copy_bytes()};
  if (status.stop_us() != 0) on_times(now, device, status);
  if (device.declared && device.initial.none()) {
    device.declared = false;
    std::erase_if(device.loading, [&](const Batch& batch) { return batch.end > device.offset; });
    add_batch(device, device.offset, now);
    if (device.offset == 0) device.load_time = Duration::zero();
  }
}

// A migration is refused for the time that stopping takes, so that rises only once every report has been higher for a
// while. A busy moment of the storage's is a delay.
void DeviceWatch::on_times(Time now, Device& device, const vm::DeviceStatus& status) {
  constexpr Duration kLasting = 5s;
  const Duration reported = from_us(status.stop_us());
  if (!least_stop_ || reported < device.stop_time) device.stop_time = reported;
  if (!least_stop_ || reported >= hypervisor::kUnknownTime) least_stop_ = {now, reported};
  least_stop_->time = std::min(least_stop_->time, reported);
  if (now - least_stop_->since >= kLasting) device.stop_time = std::exchange(*least_stop_, {now, reported}).time;
  stop_delay_ = reported - device.stop_time;
  stop_time_ = std::ranges::max_element(devices_, {}, &Device::stop_time)->stop_time;
  device.resume_time = std::max(device.resume_time, from_us(status.resume_us()));
  resume_time_ = std::max(resume_time_, device.resume_time);
}

bool DeviceWatch::on_loading(Time now, const peer::Loading& loading) {
  for (const auto& report : loading.devices()) {
    if (report.device() >= devices_.size()) return false;
    Device& device = devices_[report.device()];
    if (report.taken() > device.offset || report.loaded() > report.taken()) return false;
    device.taken = std::max(device.taken, report.taken());
    device.loaded = std::max(device.loaded, report.loaded());
    device.bulk_load.on_totals(Bytes{report.bulk_bytes()}, from_us(report.bulk_us()));
    finish_loads(device, now);
    const bool has_batch = !device.loading.empty() && device.loading.front().end <= device.taken;
    device.has_batch_since = has_batch ? std::optional{device.has_batch_since.value_or(now)} : std::nullopt;
  }
  return true;
}

Bytes DeviceWatch::copyable() const {
  Bytes total;
  for (const Device& device : devices_) total += device.initial + device.dirty;
  return total;
}

Bytes DeviceWatch::stop_copy() const {
  Bytes total;
  for (const Device& device : devices_) total += device.stop_copy;
  return total;
}

Bytes DeviceWatch::unloaded() const {
  Bytes total;
  for (const Device& device : devices_) total += device.unloaded();
  return total;
}

template <typename Amount>
Duration DeviceWatch::time_to_load(Amount amount) const {
  Duration longest{};
  for (const Device& device : devices_) longest = std::max(longest, device.bulk_load.time_for(amount(device)));
  return longest;
}

Duration DeviceWatch::time_to_load_rest() const {
  return time_to_load([](const Device& device) { return bulk_backlog(device) + device.dirty + device.stop_copy; });
}

Duration DeviceWatch::time_to_load_dirty() const {
  return time_to_load([](const Device& device) { return device.dirty; });
}

Duration DeviceWatch::time_to_load_backlog() const {
  return time_to_load([](const Device& device) { return device.waiting() ? Bytes{} : device.unloaded(); });
}

Duration DeviceWatch::time_to_load_final() const {
  return time_to_load([](const Device& device) { return device.final_size; });
}

Rate DeviceWatch::load_rate() const {
  Rate slowest;
  for (const Device& device : devices_) {
    if (device.bulk_load.has_estimate()) slowest = lower(slowest, device.bulk_load.rate());
  }
  return slowest;
}

template <typename Predicate>
std::vector<uint32_t> DeviceWatch::those(Predicate predicate) const {
  std::vector<uint32_t> numbers;
  for (uint32_t number = 0; number < devices_.size(); ++number) {
    if (predicate(devices_[number])) numbers.push_back(number);
  }
  return numbers;
}

std::vector<uint32_t> DeviceWatch::waiting() const {
  return those([](const Device& device) { return device.waiting(); });
}

bool DeviceWatch::batches_pile_up() const {
  return std::ranges::any_of(
      devices_, [](const Device& device) { return count_batches(device.loading) + (device.declared ? 1 : 0) > 1; });
}

std::vector<uint32_t> DeviceWatch::unbelievable() const {
  return those([](const Device& device) { return !device.believable; });
}

std::vector<uint32_t> DeviceWatch::regrown_since(Time time) const {
  return those([&](const Device& device) { return device.regrowths > 0 && device.last_regrowth_at >= time; });
}

std::optional<Duration> DeviceWatch::expected_wait(Time now) const {
  Duration longest{};
  for (const Device& device : devices_) {
    if (!device.waiting()) continue;
    if (!device.load_time) return std::nullopt;
    Duration wait = *device.load_time * (count_batches(device.loading) + (device.declared ? 1 : 0));
    if (!device.loading.empty()) {
      wait -= std::min(*device.load_time * device.loading.front().count, now - load_began(device));
    }
    longest = std::max(longest, wait);
  }
  return longest;
}

Duration DeviceWatch::longest_load(Time now) const {
  Duration longest{};
  for (const Device& device : devices_) {
    longest = std::max(longest, device.load_time.value_or(Duration::zero()));
    if (!device.loading.empty()) longest = std::max(longest, now - load_began(device));
  }
  return longest;
}

std::string DeviceWatch::describe_loads(Time now) const {
  Duration finished{};
  Duration so_far{};
  for (const Device& device : devices_) {
    finished = std::max(finished, device.last_load);
    so_far = std::max(so_far, device.loading_for(now));
  }
  if (so_far > finished) return fmt::format("a load has lasted {} so far, and its end is not known", to_string(so_far));
  return finished > Duration::zero() ? "recent loads took up to " + to_string(finished) : "no load has been timed yet";
}

Duration DeviceWatch::longest_regrowth_load() const {
  Duration longest{};
  for (const Device& device : devices_) {
    if (device.regrowths > 0) longest = std::max(longest, device.whole_load_time);
  }
  return longest;
}

// Time for a load and a few regrowths. A first load that has not ended may be far from ending.
// The only load that has been timed may have waited long for the link, among many attempts that began together. So
// where it can be seen, only the time since the destination had the batch counts.
Duration DeviceWatch::lead(Time now) const {
  Duration longest{};
  for (const Device& device : devices_) {
    if (!device.can_regrow) continue;
    if (device.load_time) {
      longest = std::max(longest, 4 * (device.last_load > Duration::zero() ? device.last_load : *device.load_time));
    } else if (device.has_batch_since) {
      longest = std::max(longest, 20 * device.loading_for(now));
    } else if (!device.loading.empty() && device.taken > 0) {
      longest = std::max(longest, 20 * (now - load_began(device)));
    }
  }
  return longest;
}

std::string name_devices(const std::vector<uint32_t>& devices) {
  if (devices.empty()) return "no device";
  if (devices.size() == 1) return fmt::format("device {}", devices.front());
  return fmt::format("devices {} and {}", fmt::join(devices.begin(), devices.end() - 1, ", "), devices.back());
}

}  // namespace baton::migration
