// Guest memory is measured in its file. A device's state is not shared with the agent, so its stream stands in.
#include "hypervisor/client/reservations.h"

#include "hypervisor/shape.h"

namespace baton::hypervisor {
namespace {

// A thousand VMs that arrive together must not each cost a system call for each of the others.
constexpr Duration kMeasureEvery = 100ms;

}  // namespace

void Reservations::add(const VmName& vm, const v1::VmSpec& spec) {
  Reservation& reservation = reservations_[vm] = {.memory = kPage * page_count(spec)};
  for (const v1::DeviceGroup* device : devices_of(spec)) {
    // A real guest's memory comes in its machine's stream.
    const bool is_memory = device == &machine_stream();
    const Bytes own = device == &vfio_stream() ? window_size(*device) : state_size(*device);
    const Bytes size = is_memory ? std::exchange(reservation.memory, {}) : own;
    reservation.devices.push_back({.size = size});
    reservation.devices_untouched += size;
  }
}

void Reservations::watch(const VmName& vm, std::weak_ptr<const MemoryFile> memory) {
  if (const auto found = reservations_.find(vm); found != reservations_.end()) found->second.file = std::move(memory);
}

void Reservations::on_event(const VmName& vm, const vm::Event& event) {
  if (event.has_running() || event.has_found() || event.has_failed()) return remove(vm);
  const auto found = event.has_loading() || event.has_receiving() ? reservations_.find(vm) : reservations_.end();
  if (found == reservations_.end()) return;
  Reservation& reservation = found->second;
  // However that memory comes, it then lands in a file.
  if (event.sharing().guest_pages() > 0 && !reservation.devices.empty()) {
    reservation.memory += std::exchange(reservation.devices.back().size, {});
    reservation.devices_untouched -= reservation.memory;
  }
  for (const vm::Loading::Device& report : event.loading().devices()) {
    if (report.device() >= reservation.devices.size()) continue;
    Device& device = reservation.devices[report.device()];
    const Bytes taken = std::clamp(Bytes{report.taken()}, device.taken, device.size);
    reservation.devices_untouched -= taken - std::exchange(device.taken, taken);
  }
}

Bytes Reservations::untouched(Time now) {
  Bytes total;
  for (auto& [vm, reservation] : reservations_) {
    const auto file = now >= reservation.measured_at + kMeasureEvery ? reservation.file.lock() : nullptr;
    if (file) {
      reservation.memory_touched = std::min(file->allocated(), reservation.memory);
      reservation.measured_at = now;
    }
    total += reservation.memory - reservation.memory_touched + reservation.devices_untouched;
  }
  return total;
}

}  // namespace baton::hypervisor
