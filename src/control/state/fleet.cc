// Applies the store's changes to the mirror and its indexes.
#include "control/state/fleet.h"

#include <absl/strings/numbers.h>
#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "control/state/canonical_bytes.h"
#include "control/state/keys.h"
#include "hypervisor/shape.h"
#include "migration/ownership/record.h"
#include "qemu/settings/settings.h"

namespace baton::control {
namespace {

// How many of an order's bits are a counter. The rest leave room for a century of 5,000 revisions a second.
constexpr int kCounterBits = 20;
// For a selector that names no rack. No rack can have this name.
constexpr char kAnyRack[] = "*";
// Placement takes about 10 ms to count so many hosts again.
constexpr size_t kAnnouncedAtOnce = 500;

// The records that were lost may have given some of its places to other cells.
void note_restore(v1::ZoneShare& share, uint64_t generation) {
  if (share.generation() != generation) share.set_is_restored(true);
}

template <typename Set>
void set_member(Set& set, const typename Set::value_type& member, bool present) {
  if (present) {
    set.insert(member);
  } else {
    set.erase(member);
  }
}

bool is_news(const auto* row, const std::string* value, Revision revision) {
  return row ? row->revision < revision : value != nullptr;
}

template <typename Row>
bool is_news(const std::map<std::string, Row>& table, const std::string& name, const std::string* value,
             Revision revision) {
  return is_news(find(table, name), value, revision);
}

template <typename Row>
Row& fill(Row& row, const std::string& value, Revision revision) {
  row.record.ParseFromString(value);
  row.revision = revision;
  return row;
}

template <typename Row>
Row& fill(std::map<std::string, Row>& table, const std::string& name, const std::string& value, Revision revision) {
  // A listing is in order of name.
  Row& row = table.try_emplace(table.end(), name)->second;
  row.name = name;
  return fill(row, value, revision);
}

template <typename Row>
Row& find_or_add(std::map<std::string, Row>& table, Hashed<Row>& hashed, const std::string& name) {
  if (Row* known = find_in(hashed, name)) return *known;
  auto& [key, row] = *table.try_emplace(table.end(), name);
  row.name = name;
  return *(hashed[key] = &row);
}

const v1::Bandwidth& bandwidth_in(const BandwidthTable& table, const std::string& name) {
  const StoredBandwidth* stored = find(table, name);
  return stored ? stored->record : v1::Bandwidth::default_instance();
}

Rate rate_of(uint64_t bytes_per_s) {
  return Rate::of(Bytes{bytes_per_s}, 1s);
}

Likeness likeness_of(const v1::VmSpec& spec) {
  const auto proportion = [&](uint64_t bytes) {
    return bytes == 0 ? INT64_MIN : std::lround(4 * std::log2(Bytes{bytes}.real() / Bytes{spec.memory_bytes()}.real()));
  };
  uint64_t hash = 0;
  for (const auto& group : spec.devices()) {
    const int64_t traits[] = {group.count(), group.can_regrow(), proportion(group.initial_bytes()),
                              proportion(group.state_bytes())};
    hash = XXH3_64bits_withSeed(traits, sizeof traits, hash);
    hash = XXH3_64bits_withSeed(group.model().data(), group.model().size(), hash);
  }
  return Likeness{hash};
}

// As each new agent does for the VMs that it has adopted.
bool only_reports_process(const cluster::VmRecord& before, const cluster::VmRecord& after) {
  const bool is_report = before.running_run() != after.running_run() || before.started_from() != after.started_from();
  if (!is_report || before.running_run() == 0 || after.running_run() == 0 || before.epoch() != after.epoch())
    return false;
  cluster::VmRecord reported = before;
  reported.set_running_run(after.running_run());
  reported.set_started_from(after.started_from());
  if (reported.has_adopted()) reported.mutable_adopted()->set_run(after.adopted().run());
  return same(reported, after);
}

}  // namespace

std::vector<std::string> hosts_named(const cluster::VmRecord& record) {
  std::vector<std::string> hosts;
  const auto add = [&](const std::string& host) {
    if (!host.empty() && std::ranges::count(hosts, host) == 0) hosts.push_back(host);
  };
  add(record.owner());
  add(record.attempt().destination());
  add(record.fallback());
  add(migration::restart_destination(record));
  for (const auto& leftover : record.leftovers()) add(leftover.host());
  return hosts;
}

bool carries_labels(const Host& host, const v1::HostSelector& selector) {
  const auto carries = [&labels = host.spec().labels()](const auto& wanted) {
    const auto label = labels.find(wanted.first);
    return label != labels.end() && label->second == wanted.second;
  };
  return std::all_of(selector.labels().begin(), selector.labels().end(), carries);
}

Names matching_hosts(const v1::HostSelector& selector, const Fleet& fleet) {
  Names hosts;
  const auto consider = [&](const Host* host) {
    if (host && carries_labels(*host, selector)) hosts.insert(hosts.end(), host->name);
  };
  for (const auto& name : selector.hosts()) consider(fleet.host(name));
  for (const auto& rack : Names{selector.racks().begin(), selector.racks().end()}) {
    for (const auto& name : fleet.hosts_in_rack(rack)) consider(fleet.host(name));
  }
  if (!has_only_labels(selector)) return hosts;
  for (const std::string& name : fleet.hosts_that_may_match(selector)) {
    if (const Host* host = fleet.host(name); !host->retired()) consider(host);
  }
  return hosts;
}

const Names& Index::operator[](const std::string& group) const {
  static const Names kNone;
  const Names* names = find_in(hashed_, group);
  return names ? *names : kNone;
}

void Index::set(const std::string& group, const std::string& name, bool member) {
  if (group.empty()) return;
  Names* names = find_in(hashed_, group);
  if (!names && !member) return;
  if (!names) {
    auto& [key, added] = *groups_.try_emplace(group).first;
    names = hashed_[key] = &added;
  }
  set_member(*names, name, member);
  if (!names->empty()) return;
  hashed_.erase(group);
  groups_.erase(group);
}

void Fleet::on_put(const store::Entry& entry) {
  key_sample_.on_key(entry.key, true);
  const Revision* created = find(unwatched_, entry.key);
  if (created && *created <= entry.revision) unwatched_.erase(entry.key);
  put(entry);
}

void Fleet::put(const store::Entry& entry) {
  const Revision* erased = find(erased_, entry.key);
  if (!erased || *erased < entry.revision) apply(entry.key, &entry.value, entry.revision);
}

void Fleet::on_erase(const std::string& key, Revision revision) {
  key_sample_.on_key(key, false);
  if (revision > caught_up_) erased_[key] = std::max(erased_[key], revision);
  apply(key, nullptr, revision);
}

void Fleet::on_caught_up(Revision revision) {
  ready_ = true;
  caught_up_ = std::max(caught_up_, revision);
  const auto passed = [&](const auto& change) { return change.second <= caught_up_; };
  for (const auto& creation : unwatched_) {
    if (passed(creation)) apply(creation.first, nullptr, caught_up_);
  }
  std::erase_if(unwatched_, passed);
  std::erase_if(erased_, passed);
  for (size_t told = 0; told < kAnnouncedAtOnce && !unannounced_.empty(); ++told, unannounced_.pop_back()) {
    for (Listener* listener : listeners_) listener->on_host_load(*unannounced_.back());
  }
  for (Listener* listener : listeners_) listener->on_caught_up();
}

void Fleet::absorb(const store::Entry& entry, Revision as_of) {
  // Once the watch is past `as_of`, it may have erased the key.
  if (as_of < caught_up_) return;
  const auto erasable = [this] {
    return vms_.size() + migrations_.size() + drains_.size() + cordons_.size() + receipts_.size() +
           revocations_.size() + rollout_records_;
  };
  const size_t before = erasable();
  put(entry);
  if (erasable() > before) unwatched_[entry.key] = entry.revision;
}

const Host* Fleet::host(const std::string& name) const {
  const Host* host = find_in(hashed_hosts_, name);
  return host && host->registered() ? host : nullptr;
}

const Rollout* Fleet::rollout(const std::string& name) const {
  const Rollout* rollout = find(rollouts_, name);
  return rollout && rollout->revision != 0 ? rollout : nullptr;
}

store::Condition Fleet::no_new_cordons() const {
  // An outcome can bring a cordon ahead of the watch, and so ahead of an earlier cordon.
  return {.key = keys::kNewestCordon, .revision = std::min(newest_cordon_.revision, caught_up_)};
}

std::string_view Fleet::newest_cordon() const {
  return newest_cordon_since_ <= caught_up_ ? newest_cordon_.value : std::string_view{};
}

store::Condition Fleet::no_new_decisions(const std::string& key) const {
  const Revision* revision = find(topics_, key);
  return {.key = key, .revision = revision ? std::min(*revision, caught_up_) : 0};
}

Rate Fleet::link_capacity(const Host& host) const {
  const uint64_t declared = bandwidth_in(links_, host.name).capacity_bytes_per_s();
  return rate_of(declared != 0 ? declared : host.spec().link_bytes_per_s());
}

Rate Fleet::host_cap(const Host& host) const {
  return rate_of(bandwidth_in(links_, host.name).cap_bytes_per_s());
}

Rate Fleet::uplink_capacity(const std::string& rack) const {
  return rate_of(bandwidth_in(uplinks_, rack).capacity_bytes_per_s());
}

Rate Fleet::rack_cap(const std::string& rack) const {
  return rate_of(bandwidth_in(uplinks_, rack).cap_bytes_per_s());
}

Rate Fleet::drain_cap(const Drain& drain) const {
  const Rate own = rate_of(drain.stored().limits().cap_bytes_per_s());
  if (drain.hosts.size() != 1) return own;
  for (const auto& [name, rollout] : rollouts_) {
    const Rate whole = rate_of(rollout.stored().limits().cap_bytes_per_s());
    if (!whole.known() || rollout.step(*drain.hosts.begin()).record.drain() != drain.name) continue;
    const size_t emptying = std::max<size_t>(rollout.hosts_in[v1::RolloutHost::EMPTYING].size(), 1);
    return lower(own, {whole.bytes_per_s / static_cast<double>(emptying)});
  }
  return own;
}

void Fleet::apply(const std::string& key, const std::string* value, Revision revision) {
  const std::string prefix = key.substr(0, key.find('/', keys::kMirrored.size()) + 1);
  const std::string name = key.substr(prefix.size());
  if (prefix == keys::kMember) return apply_member(name, value, revision);
  if (key == keys::kClock) return apply_clock(value, revision);
  if (!key.starts_with(keys::kMirrored)) return;
  shown_ = std::max(shown_, revision);
  if (prefix == keys::kVm) return apply_vm(name, value, revision);
  if (prefix == keys::kMigration) return apply_migration(name, value, revision);
  if (prefix == keys::kHost) return apply_host(name, value, revision);
  if (prefix == keys::kDrain) return apply_drain(name, value, revision);
  if (prefix == keys::kRollout) return apply_rollout(name, value, revision);
  if (prefix == keys::kRolloutStep) return apply_rollout_step(name, value, revision);
  if (prefix == keys::kRevocation) return apply_revocation(name, value, revision);
  if (prefix == keys::kLink) return apply_bandwidth(links_, name, value, revision);
  if (prefix == keys::kUplink) return apply_bandwidth(uplinks_, name, value, revision);
  if (prefix == keys::kCordon) return apply_cordon(name, value, revision);
  if (prefix == keys::kReceipt) return apply_receipt(name, value, revision);
  if (value && prefix == keys::kLifted && lifted_.try_emplace(name, revision).second) {
    for (Listener* listener : listeners_) listener->on_revocations();
  }
  if (uint64_t order = 0;
      value && prefix == keys::kEvent && absl::SimpleHexAtoi(name.substr(0, name.find('-')), &order)) {
    cluster::Moment recorded;
    recorded.set_order(order);
    stay_after(recorded, revision);
  }
  if (prefix == keys::kTopic) topics_[key] = std::max(topics_[key], revision);
  if (key == keys::kNewestCordon && revision > newest_cordon_.revision) {
    if (!value || *value != newest_cordon_.value) newest_cordon_since_ = revision;
    newest_cordon_ = {key, value ? *value : "", revision};
  }
  if (value && key == keys::kQuorum) return apply_quorum(*value, revision);
  if (value && prefix == keys::kUnrecorded) return apply_unrecorded(host_entry(name), *value, revision);
  if (value && key == keys::kProgress) return apply_progress(*value, revision);
  if (value && prefix == keys::kBooking) return apply_booking(host_entry(name), {key, *value, revision});
  if (value && key == keys::kPlanner && revision > planner_.revision) planner_ = {key, *value, revision};
  for (Listener* listener : listeners_) listener->on_other_record(key, value, revision);
}

uint64_t Fleet::next_order(uint64_t counter) const {
  return (std::max(caught_up_, shown_) + order_offset_) << kCounterBits | counter % (uint64_t{1} << kCounterBits);
}

bool Fleet::is_after(const cluster::Moment& moment, Revision revision) const {
  return moment.order() >> kCounterBits >= revision + order_offset_;
}

// A moment is stored at a later revision than the one in its order, unless it was restored from a backup.
void Fleet::stay_after(const cluster::Moment& moment, Revision stored_at) {
  const Revision next = (moment.order() >> kCounterBits) + 1;
  if (next > stored_at) order_offset_ = std::max(order_offset_, next - stored_at);
}

void Fleet::apply_clock(const std::string* value, Revision revision) {
  cluster::ClockReading reading;
  if (!value || revision <= newest_reading_ || !reading.ParseFromString(*value)) return;
  newest_reading_ = revision;
  for (Listener* listener : listeners_) listener->on_clock(reading);
}

void Fleet::apply_quorum(const std::string& value, Revision revision) {
  if (revision <= quorum_revision_) return;
  quorum_revision_ = revision;
  if (!quorum_.ParseFromString(value) || quorum_.generation() != generation_) quorum_.Clear();
  for (Listener* listener : listeners_) listener->on_quorum();
}

void Fleet::apply_unrecorded(Host& host, const std::string& value, Revision revision) {
  if (revision <= host.unrecorded_revision) return;
  for (const auto& copy : host.unrecorded.copies()) hosts_by_unrecorded_vm_.set(copy.vm(), host.name, false);
  host.unrecorded.ParseFromString(value);
  host.unrecorded_revision = revision;
  set_member(lists_cut_short_, host.name, host.unrecorded.cut_short());
  for (const auto& copy : host.unrecorded.copies()) hosts_by_unrecorded_vm_.set(copy.vm(), host.name, true);
  for (Listener* listener : listeners_) listener->on_host_load(host);
}

Resources Fleet::used_on(const Host& host) const {
  Resources used = host.taken;
  if (host.unrecorded.generation() != generation_) return used;
  for (const cluster::Copy& copy : host.unrecorded.copies()) {
    const Vm* recorded = vm(copy.vm());
    if (!recorded || !host.vms.contains(recorded)) used += Resources::of(copy.spec());
  }
  return used;
}

void Fleet::apply_progress(const std::string& value, Revision revision) {
  cluster::ProgressBoard board;
  if (revision <= progress_revision_ || !board.ParseFromString(value)) return;
  progress_revision_ = revision;
  progress_.clear();
  for (const auto& entry : board.entries()) progress_.emplace_hint(progress_.end(), entry.name(), entry.percent_done());
}

double Fleet::percent_done(const std::string& name) const {
  const double* percent = find(progress_, name);
  return percent ? *percent : 0;
}

void Fleet::apply_booking(Host& host, store::Entry booking) {
  if (booking.revision <= host.booking.revision) return;
  if (booking.value != host.booking.value) host.booked_since = booking.revision;
  host.booking = std::move(booking);
}

Host& Fleet::host_entry(const std::string& name) {
  return find_or_add(hosts_, hashed_hosts_, name);
}

void Fleet::apply_host(const std::string& name, const std::string* value, Revision revision) {
  if (!value || !is_news(find_in(hashed_hosts_, name), value, revision)) return;
  index(host_entry(name), false);
  Host& host = fill(host_entry(name), *value, revision);
  host.accounted_for = host.record.generation() == generation_;
  if (!host.accounted_for) host.record.set_unreachable(true);
  const bool removed = host.record.removed();
  set_member(unaccounted_, name, !host.accounted_for && !removed);
  set_member(removed_, name, removed);
  set_member(not_up_, name, !host.up() || removed);
  index(host, true);
  set_member(fenced_, name, host.record.fenced() && !host.retired());
  set_member(unreachable_, name, host.record.unreachable() && !host.record.fenced() && !removed);
  match_cordons(host);
  match_rollouts(host);
  for (Listener* listener : listeners_) listener->on_host(host);
}

void Fleet::index(const Host& host, bool present) {
  hosts_by_rack_.set(host.spec().rack(), host.name, present && !host.record.removed());
  for (const auto& label : host.spec().labels())
    hosts_by_label_.set(label.first + "=" + label.second, host.name, present);
}

const Names& Fleet::hosts_that_may_match(const v1::HostSelector& selector) const {
  std::vector<const Names*> carriers;
  for (const auto& label : selector.labels()) carriers.push_back(&hosts_by_label_[label.first + "=" + label.second]);
  return *std::ranges::min(carriers, {}, &Names::size);
}

void Fleet::apply_vm(const std::string& name, const std::string* value, Revision revision) {
  Vm* vm = find_in(hashed_vms_, name);
  if (!is_news(vm, value, revision)) return;
  if (!vm) vm = &find_or_add(vms_, hashed_vms_, name);
  index(*vm, false);
  cluster::VmRecord before;
  before.Swap(&vm->record);
  if (value) {
    vm->record.ParseFromString(*value);
    if (!only_reports_process(before, vm->record)) vm->same_since = revision;
    vm->revision = revision;
    vm->size = hypervisor::state_size(vm->record.spec());
    vm->resources = Resources::of(vm->record.spec());
    vm->likeness = likeness_of(vm->record.spec());
    static const Host kNoHost{};
    vm->owner = vm->record.owner().empty() ? &kNoHost : &host_entry(vm->record.owner());
    index(*vm, true);
  } else {
    hashed_vms_.erase(name);
    vms_.erase(name);
    vm = nullptr;
  }
  if (before.has_attempt() && (!vm || vm->record.attempt().number() != before.attempt().number())) {
    ++host_entry(before.owner()).attempts_ended;
  }
  for (Listener* listener : listeners_) listener->on_vm(before, vm, revision);

  auto hosts = hosts_named(before);
  for (auto& host : vm ? hosts_named(vm->record) : std::vector<std::string>{}) {
    if (std::ranges::count(hosts, host) == 0) hosts.push_back(std::move(host));
  }
  for (const auto& host : hosts) {
    for (Listener* listener : listeners_) listener->on_host_load(host_entry(host));
  }
}

void Fleet::index(const Vm& vm, bool present) {
  const int step = present ? 1 : -1;
  if (vm.revision == 0) return;
  vms_by_generation_[vm.record.generation()] += step;
  vms_by_group_.set(vm.record.policy().group(), vm.name, present);
  for (const std::string& address : qemu::addresses_of(VmName{vm.name}, vm.record.spec().qemu())) {
    vms_by_address_.set(address, vm.name, present);
  }
  if (!vm.record.deleting()) vms_by_missing_in_[vm.record.missing_in()] += step;
  if (!vm.record.start_failures().empty()) set_member(unstartable_, vm.name, present);
  if (vm.record.policy().notice_ms() != 0 || vm.record.policy().has_window()) set_member(scheduled_, &vm, present);
  if (vm.record.deleting() || !vm.record.leftovers().empty()) set_member(untidy_, vm.name, present);
  if (vm.record.newly_placed() || vm.record.attempt().state() == cluster::Attempt::ARMED) {
    set_member(to_witness_, {vm.revision, vm.name}, present && vm.record.generation() == generation_);
  }
  for (const auto& name : hosts_named(vm.record)) {
    Host& host = host_entry(name);
    const bool owner = name == vm.record.owner();
    set_member(host.vms, &vm, present);
    if (host.record.removed()) set_member(fenced_, name, host.record.fenced() && !host.retired());
    if (owner) host.owned += step;
    const auto count = [&](Resources& total) { present ? total += vm.resources : total -= vm.resources; };
    count(host.taken);
    if (!owner || vm.record.has_attempt() || vm.record.deleting()) count(host.unsettled);
  }
}

void Fleet::apply_migration(const std::string& name, const std::string* value, Revision revision) {
  const Migration* before = migration(name);
  if (!is_news(before, value, revision)) return;
  if (before) index(*before, false);
  if (!value) {
    for (Listener* listener : listeners_) listener->on_migration_expired(name);
    hashed_migrations_.erase(name);
    return void(migrations_.erase(name));
  }
  Migration& migration = fill(find_or_add(migrations_, hashed_migrations_, name), *value, revision);
  supply_generation(migration);
  stay_after(migration.record.has_finished() ? migration.record.finished() : migration.record.created(), revision);
  index(migration, true);
  for (Listener* listener : listeners_) listener->on_migration(migration);
}

void Fleet::index(const Migration& migration, bool present) {
  const v1::Migration& stored = migration.stored();
  migrations_by_vm_.set(stored.vm(), migration.name, present);
  migrations_by_host_.set(stored.source(), migration.name, present);
  migrations_by_host_.set(stored.destination(), migration.name, present);
  for (const std::string& host : stored.earlier_hosts()) migrations_by_host_.set(host, migration.name, present);
  migrations_by_drain_.set(stored.drain(), migration.name, present);
  if (stored.state() == v1::Migration::RUNNING) running_ += present ? 1 : -1;
  if (is_finished(stored)) {
    set_member(finished_, {migration.record.finished().order(), migration.name}, present);
  } else {
    set_member(unfinished_, migration.name, present);
  }
}

void Fleet::apply_drain(const std::string& name, const std::string* value, Revision revision) {
  if (!is_news(drain(name), value, revision)) return;
  unfinished_drains_.erase(name);
  incomplete_drains_.erase(name);
  if (!value) {
    hashed_drains_.erase(name);
    return void(drains_.erase(name));
  }
  Drain& drain = fill(find_or_add(drains_, hashed_drains_, name), *value, revision);
  supply_generation(drain);
  // It may have been cancelled, or have ended, in the records that were lost.
  if (drain.record.generation() != generation_ && drain.stored().state() == v1::Drain::RUNNING) {
    drain.record.mutable_drain()->set_state(v1::Drain::PAUSED);
  }
  if (drain.stored().has_zone()) note_restore(*drain.record.mutable_drain()->mutable_zone(), generation_);
  if (!is_over(drain.stored())) unfinished_drains_.insert(name);
  if (drain.stored().state() == v1::Drain::INCOMPLETE) incomplete_drains_.insert(name);
  stay_after(drain.record.created(), revision);
  drain.hosts = {drain.record.hosts().begin(), drain.record.hosts().end()};
  for (const auto& host : drain.hosts) host_entry(host);
  for (Listener* listener : listeners_) listener->on_drain(drain);
}

void Fleet::apply_cordon(const std::string& name, const std::string* value, Revision revision) {
  if (!is_news(cordons_, name, value, revision)) return;
  index(cordons_[name], false);
  const Names before = std::move(cordons_[name].hosts);
  const Names joined_before = std::exchange(cordons_[name].joined, {});
  Cordon& cordon = fill(cordons_, name, value ? *value : "", revision);
  cordon.hosts = {cordon.record.hosts().begin(), cordon.record.hosts().end()};
  for (const auto& host : matching_hosts(cordon.record.selector(), *this)) {
    if (cordon.hosts.insert(host).second) cordon.joined.insert(host);
  }
  index(cordon, true);

  std::vector<std::string> changed(joined_before.begin(), joined_before.end());
  std::ranges::set_symmetric_difference(before, cordon.hosts, std::back_inserter(changed));
  for (const auto& host_name : changed) {
    Host& host = host_entry(host_name);
    set_cordon(host, cordon, revision);
    for (Listener* listener : listeners_) listener->on_host(host);
  }
  if (!value) cordons_.erase(name);
}

void Fleet::index(const Cordon& cordon, bool present) {
  const v1::HostSelector& selector = cordon.record.selector();
  for (const auto& rack : selector.racks()) cordons_by_rack_.set(rack, cordon.name, present);
  if (selector.racks().empty() && !selector.labels().empty()) cordons_by_rack_.set(kAnyRack, cordon.name, present);
  set_member(with_joined_hosts_, cordon.name, present && !cordon.joined.empty());
}

// No write is needed for this, so no controller ever sees a host that has joined a cordoned rack as open to VMs.
void Fleet::match_cordons(Host& host) {
  Names candidates = with_joined_hosts_;
  const Names& of_rack = cordons_by_rack_[host.spec().rack()];
  const Names& of_any_rack = cordons_by_rack_[kAnyRack];
  candidates.insert(of_rack.begin(), of_rack.end());
  candidates.insert(of_any_rack.begin(), of_any_rack.end());
  for (const auto& name : candidates) {
    Cordon& cordon = cordons_.at(name);
    if (cordon.hosts.contains(host.name) && !cordon.joined.contains(host.name)) continue;
    const bool matches = (of_rack.contains(name) || of_any_rack.contains(name)) && !host.record.removed() &&
                         carries_labels(host, cordon.record.selector());
    set_member(cordon.hosts, host.name, matches);
    set_member(cordon.joined, host.name, matches);
    set_member(with_joined_hosts_, name, !cordon.joined.empty());
    set_cordon(host, cordon, host.revision);
  }
}

void Fleet::set_cordon(Host& host, const Cordon& cordon, Revision revision) {
  const bool has_it = cordon.hosts.contains(host.name);
  set_member(host.cordons, &cordon, has_it);
  set_member(cordoned_, &host, host.cordoned());
  if (has_it) host.cordoned_at = std::max(host.cordoned_at, revision);
}

void Fleet::apply_rollout(const std::string& name, const std::string* value, Revision revision) {
  if (!is_news(rollouts_, name, value, revision)) return;
  Rollout& rollout = rollouts_[name];
  const auto stage = [&rollout] { return std::pair{rollout.revision != 0, rollout.is_over()}; };
  const auto stage_before = stage();
  rollout_records_ -= rollout.revision != 0;
  fill(rollouts_, name, value ? *value : "", value ? revision : 0);
  rollout_records_ += rollout.revision != 0;
  // As with a drain, the records that were lost may have ended it.
  if (rollout.record.generation() != generation_ && !rollout.is_over()) {
    rollout.record.mutable_rollout()->set_state(v1::Rollout::PAUSED);
  }
  if (rollout.stored().has_zone()) note_restore(*rollout.record.mutable_rollout()->mutable_zone(), generation_);
  rollout.on_record();
  const bool is_at_same_stage = stage() == stage_before;
  if (!value && rollout.steps.empty()) rollouts_.erase(name);
  for (Listener* listener : listeners_) listener->on_rollout();
  if (is_at_same_stage) return;
  for (auto& [host_name, host] : hosts_) {
    if (match_rollouts(host)) unannounced_.push_back(&host);
  }
}

void Fleet::apply_rollout_step(const std::string& path, const std::string* value, Revision revision) {
  const size_t slash = path.find('/');
  const std::string name = path.substr(0, slash);
  Host& host = host_entry(path.substr(slash + 1));
  Rollout& rollout = rollouts_[name];
  if (revision <= rollout.step(host.name).revision) return;
  rollout_records_ -= rollout.steps.size();
  rollout.set_step(host.name, value, revision, local_now());
  rollout_records_ += rollout.steps.size();
  if (rollout.revision == 0 && rollout.steps.empty()) rollouts_.erase(name);
  const bool maintenance_changed = match_rollouts(host);
  for (Listener* listener : listeners_) listener->on_rollout_step(host);
  if (!maintenance_changed) return;
  for (Listener* listener : listeners_) listener->on_host_load(host);
}

bool Fleet::match_rollouts(Host& host) {
  Maintenance left = Maintenance::kNone;
  for (auto& [name, rollout] : rollouts_) {
    rollout.index(host);
    if (rollout.revision != 0 && !rollout.is_over()) left = std::max(left, Maintenance::kSettled);
    if (rollout.has_yet_to_begin(host.name)) left = Maintenance::kAwaited;
    if (rollout.awaiting_agents.contains(host.name)) left = std::max(left, Maintenance::kUnconfirmed);
  }
  return std::exchange(host.maintenance, left) != left;
}

void Fleet::apply_bandwidth(BandwidthTable& table, const std::string& name, const std::string* value,
                            Revision revision) {
  if (!is_news(table, name, value, revision)) return;
  if (value) {
    fill(table, name, *value, revision);
  } else {
    table.erase(name);
  }
  for (Listener* listener : listeners_) listener->on_bandwidth();
}

void Fleet::apply_receipt(const std::string& name, const std::string* value, Revision revision) {
  const Receipt* before = find(receipts_, name);
  if (!is_news(before, value, revision)) return;
  if (before) index(*before, false);
  if (!value) return void(receipts_.erase(name));
  const Receipt& receipt = fill(receipts_, name, *value, revision);
  stay_after(receipt.record.created(), revision);
  index(receipt, true);
}

void Fleet::index(const Receipt& receipt, bool present) {
  const uint64_t order = receipt.record.created().order();
  set_member(receipt.record.refusal_code() == 0 ? receipts_by_age_ : refusals_by_age_, {order, receipt.name}, present);
  for (const uint64_t subject : receipt.record.decided()) {
    set_member(decisions_, {subject, receipt.revision, receipt.name}, present);
  }
}

const Receipt* Fleet::last_decision_on(uint64_t subject) const {
  const auto after = decisions_.lower_bound({subject, std::numeric_limits<Revision>::max(), ""});
  if (after == decisions_.begin()) return nullptr;
  const auto& [its_subject, revision, name] = *std::prev(after);
  return its_subject == subject ? find(receipts_, name) : nullptr;
}

void Fleet::apply_revocation(const std::string& name, const std::string* value, Revision revision) {
  if (!is_news(revocations_, name, value, revision)) return;
  value ? void(fill(revocations_, name, *value, revision)) : void(revocations_.erase(name));
  for (Listener* listener : listeners_) listener->on_revocations();
}

void Fleet::apply_member(const std::string& name, const std::string* value, Revision revision) {
  if (!is_news(members_, name, value, revision)) return;
  if (!value) return void(members_.erase(name));
  const Member& member = fill(members_, name, *value, revision);
  for (Listener* listener : listeners_) listener->on_member(member);
}

}  // namespace baton::control
