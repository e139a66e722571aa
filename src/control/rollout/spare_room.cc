// Adds up each host's limits, and what is free on those that take VMs.
#include "control/rollout/spare_room.h"

#include "control/rollout/steps.h"

namespace baton::control {
namespace {

std::array<double, 3> amounts_of(const Resources& resources) {
  const auto counted = [](int64_t amount) {
    return amount > 0 && amount != Resources::kUnlimited ? static_cast<double>(amount) : 0;
  };
  return {counted(resources.slots), counted(resources.memory_bytes), counted(resources.devices)};
}

void add(std::array<double, 3>& total, const std::array<double, 3>& amounts, double sign) {
  for (size_t i = 0; i < total.size(); ++i) total[i] += sign * amounts[i];
}

// One with an attempt has its room at the destination already.
void take_room_for_vms(std::array<double, 3>& free, const Host& host) {
  for (const Vm* vm : host.vms) {
    if (vm->owner == &host && !vm->record.has_attempt()) add(free, amounts_of(vm->resources), -1);
  }
}

}  // namespace

void SpareRoom::on_host_load(const Host& host) {
  if (!counting_) return;
  const Resources limits = host.in_service() ? Resources::of(host.spec()) : Resources{};
  Share share{.capacity = amounts_of(limits)};
  if (host.up() && !host.cordoned()) share.free = amounts_of(limits - fleet_.used_on(host));
  if (host.cordoned() && is_emptying(host, fleet_)) take_room_for_vms(share.free, host);
  const Share before = std::exchange(shares_[&host], share);
  add(total_.capacity, before.capacity, -1);
  add(total_.capacity, share.capacity, 1);
  add(total_.free, before.free, -1);
  add(total_.free, share.free, 1);
}

double SpareRoom::percent_without(const Names& hosts, const Resources& also_taken) {
  if (!std::exchange(counting_, true)) {
    for (const auto& [name, host] : fleet_.hosts()) on_host_load(host);
  }
  Amounts free = total_.free;
  for (const std::string& name : hosts) {
    const Host& host = fleet_.hosts().at(name);
    add(free, shares_[&host].free, -1);
    take_room_for_vms(free, host);
  }
  add(free, amounts_of(also_taken), -1);
  double percent = 100;
  for (size_t i = 0; i < free.size(); ++i) {
    if (total_.capacity[i] >= 1) percent = std::min(percent, 100 * free[i] / total_.capacity[i]);
  }
  return std::max(percent, 0.0);
}

}  // namespace baton::control
