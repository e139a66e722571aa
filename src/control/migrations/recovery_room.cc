// A claim is looked at when its VM, its group or its host changes, or when new room reaches it in its line.
#include "control/migrations/recovery_room.h"

#include "control/hosts/unrecorded.h"
#include "control/migrations/recovery.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

// For views and dry runs, which take no room and so do not ask for an update.
constexpr Duration kUpdateWithin = 20ms;
// Nothing announces that a host is no longer avoided, or that a VM has become free to move aside. So claims also take
// turns to be looked at, a few hosts' worth at a time.
constexpr Duration kRenewEvery = 500ms;
constexpr size_t kRenewedAtOnce = 32;

// No host is ruled out for it that would do for another VM of the same need.
bool is_plain(const Vm& vm, const Wish& wish) {
  return wish.rivals.empty() && wish.excluded.size() == 1 && vm.record.start_failures().empty();
}

}  // namespace

RecoveryRoom::Turn::Turn(RecoveryRoom& room, const Vm& vm) : room_(room), vm_(vm) {
  room.update();
  const auto claim = room.claims_.find(rank_of(vm.record));
  had_room_ = claim != room.claims_.end() && claim->second.host;
  if (had_room_) room.give_up(claim->first, claim->second);
}

RecoveryRoom::Turn::~Turn() {
  const auto claim = room_.claims_.find(rank_of(vm_.record));
  if (claim == room_.claims_.end()) return;
  if (had_room_ || room_.placement_.holds_room_for(vm_.name)) room_.seek(claim->first, claim->second);
}

RecoveryRoom::RecoveryRoom(Context& context, Placement& placement)
    : context_(context),
      placement_(placement),
      update_alarm_(context.timers, [this] { update(); }),
      renewal_alarm_(context.timers, [this] { renew_some(); }) {
  context.fleet.add_listener(*this);
  placement.before_room_changes = [this](const Host& host) { before_room_changes(host); };
  placement.on_release = [this](const HoldId& hold) { on_release(hold); };
}

RecoveryRoom::Rank RecoveryRoom::rank_of(const cluster::VmRecord& record) {
  return {-urgency_to_recover(record), record.name()};
}

bool RecoveryRoom::lacks_room(const Vm& vm) const {
  const auto claim = claims_.find(rank_of(vm.record));
  return claim != claims_.end() && claim->second.outlook < Outlook::kFree;
}

void RecoveryRoom::on_host(const Host& host) {
  if (!host.record.fenced() && claims_.empty()) return;
  for (const Vm* vm : host.vms) judge(*vm);
  if (claims_.empty()) return;
  // It may have another offer or rack, so all its room is new.
  changed_hosts_[&host] = {};
  if (const auto keepers = keepers_on_.find(&host); keepers != keepers_on_.end()) {
    for (const Rank& rank : keepers->second) doubt(rank);
  }
  doubt(awaiting_word_);
  update_alarm_.ring_within(kUpdateWithin);
}

void RecoveryRoom::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision /*revision*/) {
  forget(before);
  if (vm) judge(*vm);
  if (claims_by_group_.groups().empty()) return;
  doubt(claims_by_group_[before.policy().group()]);
  if (vm) doubt(claims_by_group_[vm->record.policy().group()]);
}

void RecoveryRoom::before_room_changes(const Host& host) {
  if (claims_.empty() || changed_hosts_.contains(&host)) return;
  changed_hosts_.emplace(&host, vacancy_on(host));
  update_alarm_.ring_within(kUpdateWithin);
}

// The planner's write may have failed, or it may have replaced the room that was kept here.
void RecoveryRoom::on_release(const HoldId& hold) {
  const Vm* vm = claims_.empty() ? nullptr : context_.fleet.vm(hold.vm);
  const auto claim = vm ? claims_.find(rank_of(vm->record)) : claims_.end();
  if (claim == claims_.end()) return;
  if (claim->second.outlook == Outlook::kNotSought || claim->second.hold == hold) doubt(claim->first);
}

void RecoveryRoom::judge(const Vm& vm) {
  // One that is in doubt, or that its owner is trying again, could not use the room, perhaps for a long time.
  const bool is_free_to_go = vm.owner->record.fenced() ? vm.record.attempt().state() == cluster::Attempt::OPEN
                                                       : migration::is_down_after_failed_start(vm.record);
  const bool is_down = should_run(vm.record) && needs_another_host(vm) && is_free_to_go;
  if (!is_down || !context_.is_current(vm.record)) return forget(vm.record);
  const std::string& group = vm.record.policy().group();
  doubt(claims_.try_emplace(rank_of(vm.record), Claim{&vm, group}).first->first);
  claims_by_group_.set(group, vm.name, true);
  renewal_alarm_.ring_within(kRenewEvery);
}

void RecoveryRoom::forget(const cluster::VmRecord& record) {
  if (claims_.empty()) return;
  auto claim = claims_.extract(rank_of(record));
  if (!claim) return;
  give_up(claim.key(), claim.mapped());
  leave_line(claim.mapped());
  claims_by_group_.set(claim.mapped().group, record.name(), false);
  awaiting_word_.erase(record.name());
  due_.erase(claim.key());
}

void RecoveryRoom::doubt(const Rank& rank) {
  due_[rank].may_be_outdated = true;
  update_alarm_.ring_within(kUpdateWithin);
}

void RecoveryRoom::doubt(const Names& vms) {
  for (const std::string& name : vms) doubt(rank_of(context_.fleet.vm(name)->record));
}

void RecoveryRoom::renew_some() {
  if (claims_.empty()) return;
  renewal_alarm_.ring_within(kRenewEvery);
  if (!context_.fleet.ready()) return;
  offer_room_to_every_line();
  auto next = claims_.upper_bound(renewed_last_);
  for (size_t left = std::min(claims_.size(), kRenewedAtOnce); left > 0; --left, ++next) {
    if (next == claims_.end()) next = claims_.begin();
    doubt(renewed_last_ = next->first);
    on_news(*next->second.vm);
  }
  update();
}

void RecoveryRoom::update() {
  if (due_.empty() && changed_hosts_.empty()) return;
  if (!context_.fleet.ready()) return update_alarm_.ring_within(kUpdateWithin);
  for (follow_changes(/*by_others=*/true); !due_.empty(); follow_changes(/*by_others=*/false)) {
    const auto due = due_.extract(due_.begin());
    review(due.key(), claims_.at(due.key()), due.mapped());
  }
}

void RecoveryRoom::follow_changes(bool by_others) {
  bool has_more_room = false;
  while (!changed_hosts_.empty()) {
    const auto change = changed_hosts_.extract(changed_hosts_.begin());
    has_more_room |= follow_change(*change.key(), change.mapped(), by_others);
  }
  if (has_more_room) offer_room_to_every_line();
}

bool RecoveryRoom::follow_change(const Host& host, const Vacancy& before, bool by_others) {
  const Vacancy after = vacancy_on(host);
  bool has_more_room = !before.now.covers(after.now) || !before.expected.covers(after.expected);
  const auto keepers = keepers_on_.find(&host);
  if (keepers == keepers_on_.end()) return has_more_room;
  for (const Rank& rank : keepers->second) {
    const Claim& claim = claims_.at(rank);
    const bool is_free = placement_.is_free(claim.hold);
    const bool was_free = claim.outlook == Outlook::kFree;
    // Room that was promised here has come true, and a more urgent VM may be waiting for room elsewhere.
    const bool has_come = is_free && !was_free && after != before;
    has_more_room |= has_come;
    // What one claim takes never unsettles another, or two could take turns for ever.
    if (has_come || (by_others && !is_free && (was_free || after != before))) doubt(rank);
  }
  if (!has_more_room || lines_.empty()) return has_more_room;
  // No VM keeps room that, with the new room, a more urgent one may need.
  const Rank first_less_urgent{lines_.begin()->first.minus_urgency + 1, ""};
  for (const Rank& rank : std::vector(keepers->second.lower_bound(first_less_urgent), keepers->second.end())) {
    give_up(rank, claims_.at(rank));
    doubt(rank);
  }
  return true;
}

void RecoveryRoom::offer_room_to_every_line() {
  for (const auto& [line, places] : lines_) due_[{line.minus_urgency, places.begin()->second}].is_offered_room = true;
}

void RecoveryRoom::review(const Rank& rank, Claim& claim, Due due) {
  const Vm& vm = *claim.vm;
  const Outlook before = claim.outlook;
  const auto place = claim.place;
  const auto wish = [&] { return wish_for_room(vm.record, context_, placement_); };
  if (due.may_be_outdated ? !stands(claim) : before == Outlook::kNoRoom || free_host_for(vm, wish())) seek(rank, claim);
  if (!due.is_offered_room || !place) return;

  const auto may_help_another = [&] {
    const Wish own = wish();
    if (is_plain(vm, own)) return false;
    const Wish any{.need = own.need};
    return before == Outlook::kNoRoom ? prospect_for(vm, any).outlook > before : placement_.choose(any).host != nullptr;
  };
  if (claim.outlook <= before && !may_help_another()) return;
  const auto line = lines_.find(place->first);
  if (line == lines_.end()) return;
  const auto next = line->second.upper_bound(place->second);
  if (next != line->second.end()) due_[{rank.first, next->second}].is_offered_room = true;
}

bool RecoveryRoom::stands(const Claim& claim) const {
  if (claim.outlook != Outlook::kFree || !placement_.is_free(claim.hold)) return false;
  if (awaits_word_of_copies(claim.vm->record, context_)) return false;
  const Wish wish = wish_for_room(claim.vm->record, context_, placement_);
  return free_host_for(*claim.vm, wish) == claim.host;
}

const Host* RecoveryRoom::free_host_for(const Vm& vm, const Wish& wish) const {
  const Placement::Choice choice = placement_.choose(wish);
  return choice.is_sound() || vm.owner->record.fenced() ? choice.host : nullptr;
}

RecoveryRoom::Prospect RecoveryRoom::prospect_for(const Vm& vm, const Wish& wish) const {
  if (const Host* host = free_host_for(vm, wish)) return {Outlook::kFree, {host}};
  if (const Host* host = placement_.host_with_room_on_its_way(wish)) return {Outlook::kOnItsWay, {host}};
  if (auto clearing = clearing_to_recover(wish, placement_)) return {Outlook::kCanBeMade, *std::move(clearing)};
  return {};
}

void RecoveryRoom::seek(const Rank& rank, Claim& claim) {
  const Vm& vm = *claim.vm;
  give_up(rank, claim);
  leave_line(claim);
  const Outlook before = std::exchange(claim.outlook, Outlook::kNotSought);
  const bool awaits_word = awaits_word_of_copies(vm.record, context_);
  awaits_word ? void(awaiting_word_.insert(vm.name)) : void(awaiting_word_.erase(vm.name));
  // The planner may be giving it a host, or making room for it.
  if (!awaits_word && !placement_.holds_room_for(vm.name)) {
    const auto look = [&] { return prospect_for(vm, wish_for_room(vm.record, context_, placement_)); };
    Prospect prospect = look();
    // What the less urgent keep was no help when this one last settled for less.
    for (size_t count = 1; prospect.outlook < std::min(before, Outlook::kFree) && take_room_back(rank, count);
         count *= 2)
      prospect = look();
    claim.outlook = prospect.outlook;
    if (prospect.room.host) keep(rank, claim, prospect.room);
  }
  if (claim.outlook < Outlook::kFree) {
    Need need = Need::to_recover(vm);
    const int64_t memory_bytes = std::exchange(need.resources.memory_bytes, 0);
    claim.place = {{rank.first, claim.outlook, std::move(need)}, {memory_bytes, vm.name}};
    lines_[claim.place->first].insert(claim.place->second);
  }
  if (before < Outlook::kFree && claim.outlook != before) on_news(vm);
}

bool RecoveryRoom::take_room_back(const Rank& rank, size_t count) {
  size_t taken = 0;
  for (; taken < count && !keepers_.empty() && keepers_.rbegin()->first > rank.first; ++taken) {
    const Rank last = *keepers_.rbegin();
    give_up(last, claims_.at(last));
    doubt(last);
  }
  return taken > 0;
}

void RecoveryRoom::keep(const Rank& rank, Claim& claim, const Clearing& room) {
  for (const Clearing::Move& move : room.moves)
    claim.holds_for_others.push_back(placement_.set_aside(*move.to, move.vm->resources));
  claim.hold = placement_.keep_room(*claim.vm, *room.host);
  claim.host = room.host;
  keepers_.insert(rank);
  keepers_on_[room.host].insert(rank);
}

void RecoveryRoom::give_up(const Rank& rank, Claim& claim) {
  if (!claim.host) return;
  keepers_.erase(rank);
  const auto keepers = keepers_on_.find(std::exchange(claim.host, nullptr));
  keepers->second.erase(rank);
  if (keepers->second.empty()) keepers_on_.erase(keepers);
  placement_.release(std::exchange(claim.hold, {}));
  for (const HoldId& hold : std::exchange(claim.holds_for_others, {})) placement_.release(hold);
}

void RecoveryRoom::leave_line(Claim& claim) {
  const auto place = std::exchange(claim.place, std::nullopt);
  if (!place) return;
  const auto line = lines_.find(place->first);
  line->second.erase(place->second);
  if (line->second.empty()) lines_.erase(line);
}

}  // namespace baton::control
