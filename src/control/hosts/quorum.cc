// Works out what the quorum's record should say, from the mirror and this controller's sessions, and writes that.
#include "control/hosts/quorum.h"

#include <fmt/ranges.h>

#include <ranges>

#include "control/hosts/voters.h"
#include "control/state/canonical_bytes.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

// In a fleet of at most this many, every host's attendance is recorded.
constexpr size_t kSmallFleet = 2 * kMostVoters;
constexpr Duration kLookAgainAfter = 100ms;
// While VMs move, some round of syncs is nearly always under way. Nobody counts as awaited in one that is this short.
constexpr Duration kUsualRound = 500ms;
// A voter can be replaced only while most of the others work, so a bad disk must be found before its vote is needed.
constexpr Duration kTestDisksEvery = 10s;
// A choice of voters visits every host, so in a larger fleet it is made less often.
constexpr Duration kRestForEachHost = 20us;
// In a large one there are plenty of candidates, so only a change to a voter calls for a prompt choice.
constexpr size_t kLargeFleet = 2000;
constexpr Duration kSurveyEvery = 30s;

bool has(const auto& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

bool is_small(const Fleet& fleet) {
  return fleet.hosts().size() <= kSmallFleet + fleet.fenced_hosts().size() + fleet.removed_hosts();
}

Names voters_and_next(const cluster::QuorumRecord& record) {
  Names names{record.voters().begin(), record.voters().end()};
  names.insert(record.next().begin(), record.next().end());
  return names;
}

void ask_to_sync(cluster::QuorumRecord& record, uint64_t revision) {
  record.set_asked(revision);
  record.clear_synced();
}

}  // namespace

Quorum::Quorum(Context& context, const Membership& membership, Sessions& sessions)
    : context_(context),
      membership_(membership),
      sessions_(sessions),
      alarm_(context.timers, [this] { review(); }),
      survey_(context.timers, [this] { choose_again(); }) {
  context.fleet.add_listener(*this);
  context.store.on_timeline([this] { review_soon(); });
}

void Quorum::on_host(const Host& host) {
  const bool can_wait =
      context_.fleet.hosts().size() > kLargeFleet && !wanted_.empty() && std::ranges::count(wanted_, host.name) == 0;
  can_wait ? survey_.ring_within(kSurveyEvery) : choose_again();
}

void Quorum::choose_again() {
  hosts_changed_ = true;
  alarm_.ring_by(std::max(next_choice_, context_.now()));
}

void Quorum::on_vm(const cluster::VmRecord& /*before*/, const Vm* vm, Revision /*revision*/) {
  if (vm && revision_to_witness() > context_.fleet.quorum().witnessed()) review_soon();
}

void Quorum::on_quorum() {
  const uint64_t asked = context_.fleet.quorum().asked();
  if (std::exchange(asked_, asked) != asked) asked_at_ = context_.now();
  const List& failing = context_.fleet.quorum().failing();
  hosts_changed_ |= !std::ranges::equal(std::exchange(failing_, failing), failing);
  review_soon();
}

size_t Quorum::awaited() const {
  const Record& record = context_.fleet.quorum();
  if (context_.awaits_majority()) {
    const bool counted = record.attended_timeline() == context_.store.position().timeline();
    return std::max<size_t>(absentees(record.voters(), counted ? record.attended() : List{}), 1);
  }
  const bool overdue = record.asked() != 0 && context_.now() > asked_at_ + kUsualRound;
  return overdue && revision_to_witness() > record.witnessed() ? shortfall(record.voters(), record.synced()) : 0;
}

bool Quorum::is_lost(const Names& without) const {
  const Record& record = context_.fleet.quorum();
  List able;
  for (const std::string& name : record.voters()) {
    const Host* host = context_.fleet.host(name);
    if (host && host->up() && !has(record.failing(), name) && !without.contains(name)) *able.Add() = name;
  }
  return record.voters_size() == 2 ? able.empty() : !have_witnessed(record.voters(), able);
}

// A majority that was removed could come back with an old store, and would know nothing of what the rest had done. One
// of a pair is no majority, but must leave a voter that can take over.
bool Quorum::needs_fence_to_remove(const std::string& voter) const {
  const Fleet& fleet = context_.fleet;
  const List& voters = fleet.quorum().voters();
  if (!has(voters, voter)) return false;
  const auto up = std::ranges::count_if(voters, [&](const std::string& name) {
    const Host* host = fleet.host(name);
    return host && host->up() && !host->record.removed();
  });
  return voters.size() == 2 ? up == 0 : 2 * up <= voters.size();
}

std::string Quorum::describe_voters() const {
  const Record& record = context_.fleet.quorum();
  const bool counted = record.attended_timeline() == context_.store.position().timeline();
  const List answered = !context_.awaits_majority() ? record.synced() : counted ? record.attended() : List{};
  std::vector<std::string> reasons;
  for (const std::string& name : voters_and_next(record)) {
    const Host* host = context_.fleet.host(name);
    if (!host || has(answered, name) || (host->record.fenced() && host->record.removed())) continue;
    if (!host->up()) {
      reasons.push_back(name + (host->record.fenced() ? " is fenced" : " is away"));
    } else if (has(record.failing(), name)) {
      reasons.push_back(name + " cannot sync its data directory");
    }
  }
  const std::string voters = fmt::format("{}", fmt::join(record.voters(), ", "));
  return reasons.empty() ? voters : fmt::format("{} ({})", voters, fmt::join(reasons, ", "));
}

void Quorum::review() {
  const Fleet& fleet = context_.fleet;
  if (writing_) return;
  if (!fleet.ready() || fleet.caught_up() < context_.store.timeline_began())
    return alarm_.ring_within(kLookAgainAfter / 10);
  const cluster::StorePosition& present = context_.store.position();
  Record record = fleet.quorum();
  record.set_generation(present.generation());
  if (record.confirmed_timeline() != present.timeline()) take_attendance(record);
  if (record.confirmed_timeline() == present.timeline()) {
    collect_syncs(record);
    test_disks(record);
    if (membership_.planning()) choose_voters(record);
  }
  if (context_.awaits_majority() || record.asked() != 0) alarm_.ring_within(kLookAgainAfter);
  if (same(record, fleet.quorum())) return;

  store::Transaction transaction{.conditions = {context_.store.in_this_timeline()}, .reads = {{keys::kQuorum}}};
  swap_in(transaction, keys::kQuorum, fleet.quorum_revision(), record);
  writing_ = true;
  context_.commit(std::move(transaction), [this](const store::Outcome& outcome) {
    writing_ = false;
    committed(outcome) ? review_soon() : alarm_.ring_within(kLookAgainAfter / 10);
  });
}

void Quorum::take_attendance(Record& record) const {
  const Fleet& fleet = context_.fleet;
  const uint64_t timeline = context_.store.position().timeline();
  const auto start_afresh = [&record](uint64_t in) {
    record.set_attended_timeline(in);
    record.clear_attended();
    record.clear_attended_blank();
  };
  if (record.attended_timeline() != timeline) start_afresh(timeline);
  // A host can be named a voter before its Welcome has given it a position. If it still has the only agent that it
  // ever had, it has lost none. A small fleet does without such a vote, by hearing every host.
  const auto has_first_agent = [&](const std::string& name) {
    return !is_small(fleet) && sessions_.attached(name) && fleet.host(name)->record.earlier_runs().empty();
  };
  Names hosts = voters_and_next(record);
  if (is_small(fleet)) {
    for (const auto& [name, host] : fleet.hosts()) hosts.insert(name);
  }
  for (const std::string& name : hosts) {
    // The fleet may have been small when it was counted as blank.
    if (has(record.attended(), name) || (has(record.attended_blank(), name) && !has_first_agent(name))) continue;
    if (sessions_.remembers(name) || has_first_agent(name)) {
      record.add_attended(name);
    } else if (sessions_.lists_nothing(name)) {
      record.add_attended_blank(name);
    }
  }
  const size_t missing = absentees(record.voters(), record.attended()) + absentees(record.next(), record.attended());
  if (missing > 0 && !has_heard_every_host(record)) return;
  record.set_confirmed_timeline(timeline);
  start_afresh(0);
}

// Then a VM could run unseen only on a host that the store does not know of. Hosts that have all lost their positions
// make that too likely, unless they were fenced, or no VM waits for them.
bool Quorum::has_heard_every_host(const Record& record) const {
  const Fleet& fleet = context_.fleet;
  if (!is_small(fleet)) return false;
  bool all_fenced = true;
  for (const auto& [name, host] : fleet.hosts()) {
    if (!host.in_service() || host.record.fenced_in() == record.attended_timeline()) continue;
    all_fenced &= !has(record.voters(), name);
    if (!has(record.attended(), name) && !has(record.attended_blank(), name)) return false;
  }
  const auto waits = [this](const Vm& vm) {
    return context_.is_current(vm.record) && context_.holds_start(vm) &&
           vm.record.running_run() != vm.owner->record.run();
  };
  return !record.attended().empty() || all_fenced || std::ranges::none_of(fleet.vms() | std::views::values, waits);
}

void Quorum::choose_voters(Record& record) {
  const Fleet& fleet = context_.fleet;
  if (hosts_changed_ && context_.now() >= next_choice_) {
    hosts_changed_ = false;
    next_choice_ = context_.now() + kRestForEachHost * std::ssize(fleet.hosts());
    wanted_ = best_voters(fleet);
  }
  if (hosts_changed_) return alarm_.ring_by(next_choice_);
  if (wanted_.empty() || std::ranges::equal(wanted_, record.next().empty() ? record.voters() : record.next())) return;
  record.clear_next();
  ask_to_sync(record, 0);
  List& list = record.voters().empty() ? *record.mutable_voters() : *record.mutable_next();
  if (!std::ranges::equal(wanted_, record.voters())) list.Assign(wanted_.begin(), wanted_.end());
}

void Quorum::collect_syncs(Record& record) {
  const Fleet& fleet = context_.fleet;
  if (record.asked() != 0) {
    for (const std::string& name : voters_and_next(record)) {
      if (has(record.synced(), name)) continue;
      if (sessions_.has_synced(name, static_cast<Revision>(record.asked()))) record.add_synced(name);
    }
    if (!have_witnessed(record.voters(), record.synced())) return witness_without_partner(record);
    record.set_witnessed(record.asked());
    record.clear_own_witnesses();
    if (!record.next().empty() && have_witnessed(record.next(), record.synced())) {
      record.mutable_voters()->Swap(record.mutable_next());
      record.clear_next();
    }
    if (record.next().empty()) ask_to_sync(record, 0);
  }
  // The mirror's record is no older than the write that named the next voters.
  if (revision_to_witness() > record.witnessed() || (!record.next().empty() && record.asked() == 0)) {
    ask_to_sync(record, std::max<uint64_t>(revision_to_witness(), fleet.quorum_revision()));
  }
}

void Quorum::test_disks(Record& record) {
  // Any round of syncs is a test.
  if (context_.now() >= std::max(asked_at_, tested_at_) + kTestDisksEvery) {
    tested_at_ = context_.now();
    tested_ = context_.store.position().revision();
  }
  alarm_.ring_within(kTestDisksEvery / 10);
  Names failing{record.failing().begin(), record.failing().end()};
  Names hosts = voters_and_next(record);
  hosts.insert(failing.begin(), failing.end());
  for (const std::string& name : hosts) {
    const Host* host = context_.fleet.host(name);
    const Revision revision = failing.contains(name) ? std::max<Revision>(tested_, 1) : tested_;
    if (!host || !host->in_service() || sessions_.has_synced(name, revision)) failing.erase(name);
    if (sessions_.fails_to_sync(name)) failing.insert(name);
  }
  record.mutable_failing()->Assign(failing.begin(), failing.end());
}

// A new timeline waits for both of a pair, or else for every host. So one of them and the host that is to run a VM,
// which may be the same, are witness enough for that VM. A host whose disk has failed can then still be drained.
void Quorum::witness_without_partner(Record& record) {
  const Fleet& fleet = context_.fleet;
  const auto has_synced = [&](const std::string& name) { return has(record.synced(), name); };
  if (record.voters_size() != 2) return;
  for (const auto& [revision, name] : fleet.vms_to_witness()) {
    const std::string& host = host_to_run(fleet.vm(name)->record);
    if (!has_synced(host) && sessions_.has_synced(host, static_cast<Revision>(record.asked()))) record.add_synced(host);
  }
  if (std::ranges::none_of(record.voters(), has_synced)) return;
  for (const std::string& host : record.synced()) {
    auto& witnesses = *record.mutable_own_witnesses();
    auto witness = std::ranges::find(witnesses, host, &Record::OwnWitness::host);
    Record::OwnWitness& entry = witness == witnesses.end() ? *witnesses.Add() : *witness;
    entry.set_host(host);
    entry.set_revision(record.asked());
  }
  if (revision_to_witness() > record.asked()) ask_to_sync(record, revision_to_witness());
}

uint64_t Quorum::revision_to_witness() const {
  const auto& vms = context_.fleet.vms_to_witness();
  return vms.empty() ? 0 : vms.rbegin()->first;
}

size_t Quorum::shortfall(const List& voters, const List& hosts) const {
  size_t count = 0;
  size_t votes = 0;
  for (const std::string& name : voters) {
    const Host* host = context_.fleet.host(name);
    if (host && host->record.fenced() && host->record.removed()) continue;
    ++count;
    votes += has(hosts, name);
  }
  const size_t needed = std::min(count, count / 2 + 1);
  return needed - std::min(votes, needed);
}

// A large fleet cannot wait for every host instead. So once most voters are retired, it takes all of the rest.
size_t Quorum::absentees(const List& voters, const List& attended) const {
  const Fleet& fleet = context_.fleet;
  size_t left = 0;
  size_t votes = 0;
  for (const std::string& name : voters) {
    const Host* host = fleet.host(name);
    if (host && host->record.fenced() && host->record.removed()) continue;
    ++left;
    votes += has(attended, name);
  }
  const auto count = static_cast<size_t>(voters.size());
  const size_t needed = std::min(is_small(fleet) ? count : left, count / 2 + 1);
  return needed - std::min(votes, needed);
}

// One of a pair is enough if the other is fenced. A new timeline then waits for that one, until it is fenced too.
bool Quorum::have_witnessed(const List& voters, const List& synced) const {
  const auto speaks_for = [&](const std::string& one, const std::string& other) {
    return has(synced, one) && context_.fleet.fenced_hosts().contains(other);
  };
  if (voters.size() == 2 && (speaks_for(voters[0], voters[1]) || speaks_for(voters[1], voters[0]))) return true;
  // So is the last voter that has not been removed: see `needs_fence_to_remove`.
  const auto is_left = [this](const std::string& name) {
    const Host* host = context_.fleet.host(name);
    return !host || !host->record.removed();
  };
  if (std::ranges::count_if(voters, is_left) == 1 && has(synced, *std::ranges::find_if(voters, is_left))) return true;
  return shortfall(voters, synced) == 0;
}

}  // namespace baton::control
