// Adds up each host's limits, and what is free on those that take VMs.
#include "control/rollout/spare_room.h"

#include "control/placement/booking.h"
#include "control/state/keys.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

constexpr char kByRollout[] = "rollout";
constexpr char kTurn[] = "turn of ";
constexpr Duration kPatience = 1s;
// Long enough for a batch of creations, which takes about five round trips to the store.
constexpr Duration kTurnLasts = 2s;

std::array<double, 3> amounts_of(const Resources& resources) {
  const auto counted = [](int64_t amount) {
    return amount > 0 && amount != Resources::kUnlimited ? static_cast<double>(amount) : 0;
  };
  return {counted(resources.slots), counted(resources.memory_bytes), counted(resources.devices)};
}

void add(std::array<double, 3>& total, const std::array<double, 3>& amounts, double sign) {
  for (size_t i = 0; i < total.size(); ++i) total[i] += sign * amounts[i];
}

// One that is leaving has its room at the destination already. One that is arriving will have to leave again.
void take_room_for_vms(std::array<double, 3>& free, const Host& host) {
  for (const Vm* vm : host.vms) {
    const std::string& restarts_on = migration::restart_destination(vm->record);
    const std::string& bound_for = restarts_on.empty() ? host_to_run(vm->record) : restarts_on;
    if (bound_for == host.name && !vm->record.deleting()) add(free, amounts_of(vm->resources), -1);
  }
}

bool is_draining(const Host& host, const Fleet& fleet) {
  return std::ranges::any_of(
      host.cordons, [&](const Cordon* cordon) { return fleet.unfinished_drains().contains(cordon->stored().drain()); });
}

}  // namespace

SpareRoom::SpareRoom(Context& context, Placement& placement)
    : context_(context), placement_(placement), booking_{keys::kReserveBooking} {
  context.fleet.add_listener(*this);
  placement.on_recount = [this](const Host& host) { recount(host); };
}

void SpareRoom::on_drain(const Drain& drain) {
  if (!counting_) return;
  for (const std::string& name : drain.hosts) {
    if (const Host* host = context_.fleet.host(name)) recount(*host);
  }
}

void SpareRoom::on_other_record(const std::string& key, const std::string* value, Revision revision) {
  if (key != booking_.key || !value || revision <= booking_.revision) return;
  if (*value != booking_.value) booked_since_ = revision;
  booking_ = {key, *value, revision};
  if (value->starts_with(kTurn)) {
    turn_ = *value;
    turn_ends_ = context_.now() + kTurnLasts;
  } else if (*value == kByRollout && turn_ == turn_of(Booker::kRollout)) {
    turn_ends_ = Time::min();
  }
}

std::string SpareRoom::turn_of(Booker booker) const {
  return kTurn + (booker == Booker::kRollout ? std::string("the rollout") : context_.options.name);
}

bool SpareRoom::is_anothers_turn(Booker booker) const {
  return context_.now() < turn_ends_ && turn_ != turn_of(booker);
}

void SpareRoom::on_conflict(Booker booker, Time trying_since) {
  if (is_taking_a_turn_ || context_.now() < std::max(trying_since + kPatience, turn_ends_)) return;
  const bool has_the_key = booker == Booker::kRollout ? booking_.value == kByRollout
                                                      : booking_.value.starts_with(context_.options.name + ":");
  if (has_the_key) return;
  is_taking_a_turn_ = true;
  context_.commit({.puts = {{booking_.key, turn_of(booker)}}},
                  [this](const store::Outcome&) { is_taking_a_turn_ = false; });
}

void SpareRoom::book_for_vm(store::Transaction& transaction) const {
  book(transaction, {booking_, booked_since_}, context_);
}

void SpareRoom::book_for_hosts(store::Transaction& transaction) const {
  transaction.conditions.push_back(
      {.key = booking_.key, .revision = std::min(booking_.revision, context_.fleet.caught_up())});
  transaction.puts.push_back({booking_.key, kByRollout});
}

void SpareRoom::recount(const Host& host) {
  if (!counting_) return;
  Share share{.capacity = amounts_of(host.in_service() ? Resources::of(host.spec()) : Resources{}),
              .free = amounts_of(placement_.free_on(host))};
  if (host.in_service() && is_draining(host, context_.fleet)) take_room_for_vms(share.free, host);
  const Share before = std::exchange(shares_[&host], share);
  add(total_.capacity, before.capacity, -1);
  add(total_.capacity, share.capacity, 1);
  add(total_.free, before.free, -1);
  add(total_.free, share.free, 1);
}

double SpareRoom::percent_without(const Names& hosts, const Resources& also_taken, const Names& returning) {
  const Fleet& fleet = context_.fleet;
  if (!std::exchange(counting_, true)) {
    for (const auto& [name, host] : fleet.hosts()) recount(host);
  }
  Amounts free = total_.free;
  for (const std::string& name : hosts) {
    const Host& host = fleet.hosts().at(name);
    add(free, shares_[&host].free, -1);
    take_room_for_vms(free, host);
  }
  add(free, amounts_of(also_taken), -1);
  for (const std::string& name : returning) add(free, shares_[&fleet.hosts().at(name)].capacity, 1);
  double percent = 100;
  for (size_t i = 0; i < free.size(); ++i) {
    if (total_.capacity[i] >= 1) percent = std::min(percent, 100 * free[i] / total_.capacity[i]);
  }
  return std::max(percent, 0.0);
}

}  // namespace baton::control
