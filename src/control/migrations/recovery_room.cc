// A claim that is met stands until the next renewal. The others are tried again after every change.
#include "control/migrations/recovery_room.h"

#include "control/hosts/unrecorded.h"
#include "control/migrations/recovery.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

// For views and dry runs, which take no room and so do not ask for an update.
constexpr Duration kUpdateWithin = 20ms;
// Nothing announces that a host is no longer avoided, or that a VM of the same group has come near.
constexpr Duration kRenewEvery = 500ms;

}  // namespace

RecoveryRoom::Turn::Turn(RecoveryRoom& room, const Vm& vm) : room_(room), vm_(vm) {
  room.update();
  const auto claim = room.claims_.find(rank_of(vm.record));
  had_room_ = claim != room.claims_.end() && claim->second.host;
  if (had_room_) room.give_up(claim->second);
}

RecoveryRoom::Turn::~Turn() {
  std::set<Need> in_vain;
  const auto claim = had_room_ ? room_.claims_.find(rank_of(vm_.record)) : room_.claims_.end();
  if (claim != room_.claims_.end()) room_.seek(vm_, claim->second, in_vain);
  room_.releases_seen_ = room_.placement_.releases();
}

RecoveryRoom::RecoveryRoom(Context& context, Placement& placement)
    : context_(context), placement_(placement), alarm_(context.timers, [this] {
        is_stale_ = true;
        update();
      }) {
  context.fleet.add_listener(*this);
}

RecoveryRoom::Rank RecoveryRoom::rank_of(const cluster::VmRecord& record) {
  return {-urgency_to_recover(record), record.name()};
}

void RecoveryRoom::on_host(const Host& host) {
  if (!host.record.fenced() && claims_.empty()) return;
  for (const Vm* vm : host.vms) judge(*vm);
  on_change();
}

void RecoveryRoom::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision /*revision*/) {
  forget(before);
  if (vm) judge(*vm);
  on_change();
}

void RecoveryRoom::on_change() {
  is_stale_ = true;
  if (!claims_.empty()) alarm_.ring_within(kUpdateWithin);
}

void RecoveryRoom::judge(const Vm& vm) {
  // One that is in doubt, or that its owner is trying again, could not use the room, perhaps for a long time.
  const bool is_free_to_go = vm.owner->record.fenced() ? vm.record.attempt().state() == cluster::Attempt::OPEN
                                                       : migration::is_down_after_failed_start(vm.record);
  const bool is_down = should_run(vm.record) && needs_another_host(vm) && is_free_to_go;
  is_down ? void(claims_.try_emplace(rank_of(vm.record))) : forget(vm.record);
}

void RecoveryRoom::forget(const cluster::VmRecord& record) {
  if (claims_.empty()) return;
  if (auto claim = claims_.extract(rank_of(record))) give_up(claim.mapped());
}

void RecoveryRoom::update() {
  if (claims_.empty() || (!is_stale_ && releases_seen_ == placement_.releases())) return;
  alarm_.ring_within(kRenewEvery);
  if (!context_.fleet.ready()) return;
  const bool renews = context_.now() >= renew_at_;
  if (renews) renew_at_ = context_.now() + kRenewEvery;
  // No VM keeps room while a more urgent one may need it.
  int32_t first_unmet = INT32_MAX;
  for (auto& [rank, claim] : claims_) {
    if (!renews && rank.first <= first_unmet && is_met(claim)) continue;
    first_unmet = std::min(first_unmet, rank.first);
    give_up(claim);
  }
  std::set<Need> in_vain;
  for (auto& [rank, claim] : claims_) {
    if (!claim.host) seek(*context_.fleet.vm(rank.second), claim, in_vain);
  }
  is_stale_ = false;
  releases_seen_ = placement_.releases();
}

bool RecoveryRoom::is_met(const Claim& claim) const {
  return claim.host && placement_.is_free(claim.hold);
}

void RecoveryRoom::seek(const Vm& vm, Claim& claim, std::set<Need>& in_vain) {
  // The planner is giving it a host, or making room for it.
  if (placement_.holds_room_for(vm.name)) return;
  if (!context_.is_current(vm.record) || awaits_word_of_copies(vm.record, context_)) return;
  const Wish wish = wish_for_room(vm.record, context_, placement_);
  if (in_vain.contains(wish.need)) return;
  const Placement::Choice choice = placement_.choose(wish);
  claim.host = choice.is_sound() || vm.owner->record.fenced() ? choice.host : nullptr;
  if (!claim.host) claim.host = placement_.host_with_room_on_its_way(wish);
  if (const auto clearing = claim.host ? std::nullopt : clearing_to_recover(wish, placement_)) {
    claim.host = clearing->host;
    for (const Clearing::Move& move : clearing->moves)
      claim.holds_for_others.push_back(placement_.set_aside(*move.to, move.vm->resources));
  }
  if (claim.host) {
    claim.hold = placement_.keep_room(vm, *claim.host);
  } else if (wish.rivals.empty() && wish.excluded.size() == 1 && vm.record.start_failures().empty()) {
    in_vain.insert(wish.need);
  }
}

void RecoveryRoom::give_up(Claim& claim) {
  placement_.release(claim.hold);
  for (const HoldId& hold : claim.holds_for_others) placement_.release(hold);
  claim = {};
}

}  // namespace baton::control
