// Tries the hosts that lack the least. From each it takes the VM that makes up most of what is lacking, until nothing
// is.
#include "control/placement/clearing.h"

#include "migration/ownership/record.h"

namespace baton::control {
namespace {

// Enough to empty a host of eight devices.
constexpr size_t kMostMoves = 8;
constexpr size_t kMostHostsTried = 64;

// The shares of each wanted amount that are lacking, added up.
double lack(const Resources& free, const Resources& wanted) {
  const auto share = [](int64_t has, int64_t wants) {
    return wants > 0 && has < wants ? static_cast<double>(wants - has) / static_cast<double>(wants) : 0;
  };
  double sum = share(free.slots, wanted.slots) + share(free.memory_bytes, wanted.memory_bytes) +
               share(free.devices, wanted.devices);
  for (const auto& [model, count] : wanted.of_model) sum += share(free.devices_of(model), count);
  return sum;
}

// One whose last migration failed is left alone, so no VM is disturbed again and again.
bool may_be_moved_aside(const Vm& vm, const Fleet& fleet) {
  const cluster::VmRecord& record = vm.record;
  const bool stopped = migration::is_powered_off(record);
  // Nobody could have given it notice.
  if (!stopped && (record.policy().notice_ms() != 0 || record.policy().has_window())) return false;
  const Names& earlier = fleet.migrations_of_vm(vm.name);
  if (earlier.empty()) return true;
  const v1::Migration& last = fleet.migration(*earlier.rbegin())->stored();
  const bool only_lacked_room = last.attempts() == 0 && last.failure().reason() == v1::REASON_NO_CAPACITY;
  return has_moved(last) || only_lacked_room || last.failure().detail() == kRoomNotNeeded;
}

// It leaves the draft as it was if the host cannot be cleared.
std::optional<Clearing> clear(const Host& host, const Wish& wish, Draft& draft, const Fleet& fleet,
                              const IsFreeToMove& is_free) {
  std::vector<const Vm*> movable;
  std::ranges::copy_if(host.vms, std::back_inserter(movable), [&](const Vm* vm) {
    return vm->owner == &host && !draft.has_moved(*vm) && may_be_moved_aside(*vm, fleet) && is_free(*vm);
  });
  Clearing clearing{&host};
  Resources free = draft.room_on(host)->free;
  const Resources& wanted = wish.need.resources;
  while (!free.covers(wanted) && !movable.empty() && clearing.moves.size() < kMostMoves) {
    const auto cost = [&](const Vm* vm) { return std::pair{lack(free + vm->resources, wanted), vm->size}; };
    const Vm& vm = *std::ranges::min(movable, {}, cost);
    if (cost(&vm).first >= lack(free, wanted)) break;
    std::erase(movable, &vm);
    const Room* room = draft.find(Wish::to_migrate(vm, fleet));
    if (!room) continue;
    clearing.moves.push_back({&vm, room->host});
    draft.move(vm, *room->host);
    free += vm.resources;
  }
  if (free.covers(wanted)) return clearing;
  for (const Clearing::Move& move : clearing.moves) draft.move_back(*move.vm);
  return std::nullopt;
}

}  // namespace

std::optional<Clearing> ClearingSearch::run(const Wish& wish, Draft& draft, const Fleet& fleet,
                                            const IsFreeToMove& is_free) {
  std::pair key{wish.need, wish.source && draft.room_on(*wish.source) ? wish.source : nullptr};
  const int64_t memory_bytes = std::exchange(key.first.resources.memory_bytes, 0);
  if (const auto known = in_vain_.find(key); known != in_vain_.end() && known->second <= memory_bytes) return {};

  std::vector<std::pair<double, const Host*>> hosts;
  for (const Room* room : draft.sample(wish, kMostHostsTried)) {
    const bool is_large_enough = Resources::of(room->host->spec()).covers(wish.need.resources);
    if (is_large_enough) hosts.emplace_back(lack(room->free, wish.need.resources), room->host);
  }
  std::ranges::stable_sort(hosts, {}, [](const auto& host) { return host.first; });
  hosts.resize(std::min(hosts.size(), kMostHostsTried));
  for (const auto& [lacking, host] : hosts) {
    if (auto clearing = clear(*host, wish, draft, fleet, is_free)) return clearing;
  }
  if (wish.rivals.empty()) in_vain_[key] = memory_bytes;
  return std::nullopt;
}

}  // namespace baton::control
