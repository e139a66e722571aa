// One write in flight for each host, and none unless the store would change.
#include "control/hosts/unrecorded.h"

#include <fmt/ranges.h>

#include "control/requests/calls.h"
#include "control/requests/validation.h"
#include "control/state/canonical_bytes.h"
#include "control/state/journal.h"
#include "control/state/keys.h"
#include "migration/ownership/generations.h"

namespace baton::control {
namespace {

// Every host reports at once after a restore. This leaves most of the store's time to guests and migrations.
constexpr size_t kMostWritesInFlight = 100;
constexpr Duration kRetryAfter = 100ms;
// Well within a stock etcd's limits on one transaction, of 128 operations and 1.5 MiB.
constexpr size_t kVmsInOneWrite = 16;
constexpr size_t kBytesInOneWrite = 256 << 10;
// Every controller goes through every stored list each second. The rest show once these are dealt with.
constexpr int kMostCopiesStored = 1000;
// Controllers start again after a restore, and hosts that are well have reported this long afterwards.
constexpr Duration kTimeToReport = 8s;
constexpr size_t kMostHostsNamed = 10;
// A host may be given an earlier name again.
constexpr int kMostFormerNames = 8;

// A stored list is in order of name.
const cluster::Copy* find_listed(const Host& host, const std::string& vm, const Context& context) {
  const auto& copies = unrecorded_on(host, context);
  const auto copy = std::lower_bound(copies.begin(), copies.end(), vm,
                                     [](const auto& each, const auto& name) { return each.vm() < name; });
  return copy != copies.end() && copy->vm() == vm ? &*copy : nullptr;
}

// The copy keeps its order if its host is renamed.
bool has_order_to_end(const Host& host, const cluster::Copy& copy, const Context& context) {
  const Host* name = &host;
  for (int step = 0; name && step < kMostFormerNames; ++step, name = context.fleet.host(name->record.former().host())) {
    const auto is_for_it = [&](const cluster::Copy& order) {
      return order.vm() == copy.vm() && migration::is_same_copy(order, copy);
    };
    if (name->unrecorded.generation() == context.store.position().generation() &&
        std::ranges::any_of(name->unrecorded.orders_to_end(), is_for_it))
      return true;
  }
  return false;
}

// A controller that was cut off may still hold a list, after its host has given another controller a newer one.
bool is_outdated(const cluster::CopyList& list, const Host& host) {
  if (list.run() == 0) return false;
  return list.run() < host.record.run() ||
         (list.run() == host.unrecorded.run() && list.sequence() < host.unrecorded.sequence());
}

bool is_well_formed(const cluster::Copy& copy, const Options& options) {
  // An honest host's numbers leave room to count on from them.
  const bool numbers_fit = copy.epoch() > 0 && std::max(copy.epoch(), copy.newest_attempt()) < UINT64_MAX / 2;
  return is_valid_name(copy.vm()) &&
         (copy.silent() || (numbers_fit && is_valid_name(copy.cluster_id()) && validate(copy.spec(), options).ok() &&
                            Journal::fits(copy.snapshot(), copy.spec())));
}

// Why a host other than `except` may hold a copy that no stored list has, although it has reported. Empty if none may.
std::string sign_of_unlisted_copies(const std::string& except, const Context& context) {
  for (const std::string& name : context.fleet.lists_cut_short()) {
    if (name == except || unrecorded_on(context.fleet.hosts().at(name), context).empty()) continue;
    if (!still_counts(name, {}, context)) continue;
    return fmt::format(
        "host {0} holds more unrecorded VMs than can be listed at once; adopt or end those in `baton vm list --state "
        "unrecorded --host {0}`, and the rest will show",
        name);
  }
  return "";
}

const v1::VmPolicy* last_policy_in(const cluster::CopyList& list, const cluster::VmRecord& record) {
  const auto vm = std::ranges::find(list.last_resorts(), record.id(), &cluster::Copy::vm_id);
  return vm != list.last_resorts().end() && vm->vm() == record.name() ? &vm->policy() : nullptr;
}

bool rests_on_owners_word(const cluster::VmRecord& record) {
  return record.has_adopted() && record.adopted().host() == record.owner();
}

std::string wait_for_rivals(const cluster::VmRecord& record, bool needs_every_report, const Context& context) {
  for (const auto& [host, copy] : unrecorded_copies_of(record.name(), context)) {
    const bool may_run = copy->silent() || (copy->vm_id() == record.id() && !copy->given_up());
    // Or any host that is ever taken over could pin every VM that has not moved since the last restore.
    if (!copy->in_first_report()) continue;
    if (host == record.owner() || !may_run || !still_counts(host, *copy, context)) continue;
    return fmt::format("waiting for an operator, since {} may be running on both {} and {}: {}", record.name(),
                       record.owner(), host, advice_on(host, *copy, context));
  }
  if (const std::string why = sign_of_unlisted_copies(record.owner(), context); needs_every_report && !why.empty())
    return "waiting for an operator, since " + why;
  if (!needs_every_report || context.fleet.unaccounted_hosts().empty()) return "";
  return fmt::format(
      "waiting for host {} to say which VMs it runs, since the store was restored; if it is powered off, fence it, "
      "even if the backup has it as fenced",
      *context.fleet.unaccounted_hosts().begin());
}

}  // namespace

const google::protobuf::RepeatedPtrField<cluster::Copy>& unrecorded_on(const Host& host, const Context& context) {
  const bool stands = host.unrecorded.generation() == context.store.position().generation() && !host.record.fenced();
  return (stands ? host.unrecorded : cluster::UnrecordedCopies::default_instance()).copies();
}

std::map<std::string, const cluster::Copy*> unrecorded_copies_of(const std::string& vm, const Context& context) {
  std::map<std::string, const cluster::Copy*> copies;
  for (const std::string& host : context.fleet.hosts_by_unrecorded_vm()[vm]) {
    if (const auto* copy = find_listed(context.fleet.hosts().at(host), vm, context)) copies[host] = copy;
  }
  return copies;
}

bool still_counts(const std::string& host, const cluster::Copy& copy, const Context& context) {
  if (context.fleet.hosts().at(host).up()) return true;
  return !(copy.given_up() && copy.end()) && !context.fleet.revocations().contains("host:" + host);
}

std::string sign_of_running_elsewhere(const cluster::VmRecord& record, const Context& context) {
  for (const auto& [host, copy] : unrecorded_copies_of(record.name(), context)) {
    const bool may_be_it = copy->silent() || (copy->vm_id() == record.id() && !copy->given_up());
    if (!may_be_it || !still_counts(host, *copy, context)) continue;
    return fmt::format("host {0} lists a copy of it; `baton vm end {1} --on {0}` ends that", host, record.name());
  }
  // The owner too, whose list is stored only after its VMs have been marked as missing.
  if (const auto& hosts = context.fleet.unaccounted_hosts(); !hosts.empty()) {
    return fmt::format(
        "host {} has yet to say which VMs it runs; bring it back, or if it is powered off, fence it, even if the "
        "backup has it as fenced",
        *hosts.begin());
  }
  return sign_of_unlisted_copies("", context);
}

const cluster::Copy* chosen_copy(const cluster::VmRecord& record, const Context& context) {
  const Host* host = context.fleet.host(record.chosen_host());
  const cluster::Copy* copy = host ? find_listed(*host, record.name(), context) : nullptr;
  if (!copy || copy->end() || (!copy->silent() && copy->vm_id() != record.id())) return nullptr;
  // The store lists only the timelines of its present generation.
  const auto& timelines = context.store.record().timelines();
  return std::ranges::count(timelines, record.timeline(), &cluster::ClusterRecord::Timeline::id) > 0 ? copy : nullptr;
}

// Had the store lost the carrying out of this choice, and the VM's start or arrival on another host, a voter would have
// shown that. No voter need have seen another copy being chosen in its place, so there must be no other.
bool may_renew_choice(const cluster::VmRecord& record, const Context& context) {
  return !context.awaits_majority() && unrecorded_copies_of(record.name(), context).size() == 1 &&
         context.fleet.unaccounted_hosts().empty() && sign_of_unlisted_copies(record.chosen_host(), context).empty();
}

bool may_have_rival_copy(const std::string& vm, const Context& context) {
  return !context.fleet.unaccounted_hosts().empty() || !unrecorded_copies_of(vm, context).empty() ||
         !sign_of_unlisted_copies("", context).empty();
}

std::string wait_for_rival_copies(const cluster::VmRecord& record, const Context& context) {
  if (!rests_on_owners_word(record)) return "";
  const bool is_down = context.fleet.fenced_hosts().contains(record.owner()) || !record.start_failures().empty();
  return wait_for_rivals(record, is_down, context);
}

std::string wait_to_start_elsewhere(const cluster::VmRecord& record, const Context& context) {
  return rests_on_owners_word(record) ? wait_for_rivals(record, /*needs_every_report=*/true, context) : "";
}

std::string wait_to_start_adopted(const cluster::VmRecord& record, const Context& context) {
  const Host* owner = rests_on_owners_word(record) ? context.fleet.host(record.owner()) : nullptr;
  const uint64_t last_held_by = std::max({record.adopted().run(), record.epoch_run(), record.running_run()});
  if (!owner || owner->record.run() == last_held_by) return "";
  return wait_for_rivals(record, owner->record.fresh_run() > last_held_by, context);
}

absl::Status check_all_reported(bool for_a_name, const Context& context, const std::string& holder) {
  const Fleet& fleet = context.fleet;
  if (context.store.record().restored_at() == 0) return absl::OkStatus();
  std::vector<std::string> hosts;
  for (const std::string& host : fleet.unaccounted_hosts()) {
    if (for_a_name && fleet.fenced_hosts().contains(host)) continue;
    hosts.push_back(hosts.size() == kMostHostsNamed ? "others" : host);
    if (hosts.size() > kMostHostsNamed) break;
  }
  if (!hosts.empty()) {
    const std::string why = fmt::format(
        "the store was restored, and these hosts have yet to say which VMs they run: {}. Bring each back; or if it is "
        "powered off, fence it, even if the backup has it as fenced{}",
        fmt::join(hosts, ", "),
        for_a_name ? ". Or, if no VM has had this name since the backup, add --name-is-new" : "");
    return context.healthy_for() < kTimeToReport ? not_yet(why) : absl::FailedPreconditionError(why);
  }
  if (const std::string why = sign_of_unlisted_copies(holder, context); !why.empty()) return refused("{}", why);
  return absl::OkStatus();
}

absl::Status check_unlisted(const std::string& vm, absl::StatusCode code, const Context& context) {
  for (const auto& [host, copy] : unrecorded_copies_of(vm, context)) {
    if (!still_counts(host, *copy, context)) continue;
    return {code,
            fmt::format("host {} holds an unrecorded VM named {}; see `baton vm list --state unrecorded`. If that host "
                        "is powered off, fence it; if it was taken over, `baton revoke host:{}`",
                        host, vm, host)};
  }
  return absl::OkStatus();
}

absl::Status no_such_vm(const std::string& vm, const Context& context) {
  const absl::Status listed = check_unlisted(vm, absl::StatusCode::kNotFound, context);
  return listed.ok() ? not_found("VM", vm) : listed;
}

std::string holder_of_newer_copy(const std::string& host, const cluster::Copy& copy, const Context& context) {
  for (const auto& [other, rival] : unrecorded_copies_of(copy.vm(), context)) {
    if (other == host || !still_counts(other, *rival, context)) continue;
    if (!rival->given_up() || migration::descends_from(*rival, copy)) return other;
  }
  return "";
}

bool awaits_owner(const Host& host, const cluster::Copy& copy, const Context& context) {
  const Vm* vm = context.fleet.vm(copy.vm());
  const cluster::StorePosition& present = context.store.position();
  if (!vm || vm->owner == &host || !migration::may_adopt(vm->record, present, host.name, copy)) return false;
  return !vm->owner->accounted_for || vm->record.missing_in() != present.generation();
}

bool is_superseded(const std::string& host, const cluster::Copy& copy, const Context& context) {
  const Vm* vm = context.fleet.vm(copy.vm());
  if (!vm || !copy.given_up() || vm->record.id() != copy.vm_id() || !context.is_current(vm->record)) return false;
  // Its host may have been renamed.
  const bool is_recorded =
      migration::describes(vm->record, vm->owner->name, copy) && copy.epoch() == vm->record.epoch();
  // The former name counts as up for some seconds longer.
  const bool has_other_owner =
      vm->owner->up() && context.fleet.hosts().at(host).record.former().host() != vm->owner->name;
  return vm->owner->name != host && (has_other_owner || !is_recorded);
}

std::string advice_on(const std::string& host, const cluster::Copy& copy, const Context& context) {
  if (copy.silent())
    return fmt::format("its process on host {} does not answer; if that is stopped, continue or kill it", host);
  if (copy.end()) return fmt::format("waiting for host {} to end its copy", host);
  const std::string adopt = fmt::format("`baton vm adopt {} --on {}`", copy.vm(), host);
  const std::string end = fmt::format("`baton vm end {} --on {}`", copy.vm(), host);
  const Vm* vm = context.fleet.vm(copy.vm());
  if (vm && vm->record.id() != copy.vm_id()) {
    return fmt::format("host {} holds another VM of this name; {}, or `baton vm delete {}` and then {}", host, end,
                       copy.vm(), adopt);
  }
  if (!copy.given_up()) return fmt::format("a copy is left running on host {}; {} or {}", host, adopt, end);
  const std::string paused = fmt::format("a copy is paused on host {}, having given the VM up", host);
  if (is_superseded(host, copy, context)) return fmt::format("{}; {}", paused, end);
  if (const std::string other = holder_of_newer_copy(host, copy, context); !other.empty()) {
    return fmt::format("{}; see first to the copy on host {}, which may be newer", paused, other);
  }
  for (const auto& [other, rival] : unrecorded_copies_of(copy.vm(), context)) {
    if (other == host || !still_counts(other, *rival, context) || migration::descends_from(copy, *rival)) continue;
    return fmt::format("{}, and nothing shows whether it or that on host {} is newer; {} chooses it, and ends neither",
                       paused, other, adopt);
  }
  // Ending a copy cannot be undone, but adopting one only sets the journal aside.
  if (vm && !migration::describes(vm->record, host, copy)) {
    return fmt::format(
        "{}, and may be newer or older than the journal; {}, and if the guest has then lost writes, `baton vm recover "
        "{} --earlier-journal`",
        paused, adopt, copy.vm());
  }
  return !vm || copy.epoch() >= vm->record.epoch()
             ? fmt::format("{}; {} or {}", paused, adopt, end)
             : fmt::format("{}, and is older than the journal; {} and then `baton vm recover {}`", paused, end,
                           copy.vm());
}

void add_order_to_end(cluster::UnrecordedCopies& record, const cluster::Copy& copy) {
  if (record.orders_to_end_size() == kMostCopiesStored) record.mutable_orders_to_end()->DeleteSubrange(0, 1);
  cluster::Copy& order = *record.add_orders_to_end();
  order.set_vm(copy.vm());
  order.set_lineage(copy.lineage());
  order.set_epoch(copy.epoch());
}

bool needs_list_from(const Host& host, const Context& context) {
  const auto is_old = [&](const Vm* vm) { return !context.is_current(vm->record); };
  return !host.accounted_for || !host.unrecorded.copies().empty() || std::ranges::any_of(host.vms, is_old);
}

UnrecordedLists::UnrecordedLists(Context& context) : context_(context), alarm_(context.timers, [this] { work(); }) {
  context.fleet.add_listener(*this);
}

void UnrecordedLists::on_list(const Host& host, const cluster::CopyList& list) {
  deferred_.erase(&host);
  cluster::CopyList& kept = pending_[&host] = {};
  kept.set_run(list.run());
  kept.set_sequence(list.sequence());
  *kept.mutable_last_resorts() = list.last_resorts();
  for (const cluster::Copy& copy : list.copies()) {
    const bool in_order = kept.copies().empty() || kept.copies().rbegin()->vm() < copy.vm();
    if (in_order && is_well_formed(copy, context_.options)) *kept.add_copies() = copy;
  }
  // Another controller's write may be about to empty the stored list.
  if (!host.unrecorded.copies().empty()) in_doubt_.insert(&host);
  enqueue(host);
}

void UnrecordedLists::on_detached(const Host& host) {
  pending_.erase(&host);
  deferred_.erase(&host);
}

void UnrecordedLists::on_vm(const cluster::VmRecord& before, const Vm* /*vm*/, Revision /*revision*/) {
  reconsider(before.name());
}

void UnrecordedLists::on_host(const Host& host) {
  if (deferred_.empty()) return;
  for (const Vm* vm : host.vms) reconsider(vm->name);
}

void UnrecordedLists::reconsider(const std::string& vm) {
  if (deferred_.empty()) return;
  for (const std::string& name : context_.fleet.hosts_by_unrecorded_vm()[vm]) {
    const Host& host = context_.fleet.hosts().at(name);
    if (auto list = deferred_.extract(&host)) {
      pending_.insert(std::move(list));
      enqueue(host);
    }
  }
}

void UnrecordedLists::enqueue(const Host& host) {
  if (queued_or_writing_.insert(&host).second) queue_.push_back(&host);
  alarm_.ring_soon();
}

void UnrecordedLists::account_for(const Host& host, store::Transaction& transaction) const {
  cluster::HostRecord record = host.record;
  record.set_generation(context_.store.position().generation());
  record.set_unreachable(false);
  record.set_reachability_changed_at(context_.clock.now_ms());
  swap_in(transaction, keys::kHost + host.name, host.revision, record);
}

void UnrecordedLists::work() {
  // A drain waits for the hosts that it has cordoned, so they go first.
  std::ranges::stable_partition(queue_, &Host::cordoned);
  while (!queue_.empty() && writes_in_flight_ < kMostWritesInFlight) {
    const Host& host = *queue_.front();
    queue_.pop_front();
    store::Transaction transaction;
    if (const auto list = pending_.find(&host); list != pending_.end() && !is_outdated(list->second, host)) {
      update_records(host, list->second, transaction);
      if (transaction.puts.empty()) update_list(host, list->second, transaction);
      if (transaction.puts.empty() && !host.accounted_for) account_for(host, transaction);
    }
    if (transaction.puts.empty()) {
      auto list = pending_.extract(&host);
      const auto waits = [&](const cluster::Copy& copy) { return awaits_owner(host, copy, context_); };
      if (list && std::ranges::any_of(list.mapped().copies(), waits)) deferred_.insert(std::move(list));
      queued_or_writing_.erase(&host);
      continue;
    }
    transaction.conditions.push_back({keys::kRun + host.name, std::to_string(host.record.run())});
    transaction.conditions.push_back({.key = keys::kUnrecorded + host.name, .revision = host.unrecorded_revision});
    ++writes_in_flight_;
    context_.commit(std::move(transaction), [this, &host](const store::Outcome& outcome) {
      --writes_in_flight_;
      if (unknown(outcome)) in_doubt_.insert(&host);
      if (committed(outcome) && host.unrecorded_revision == outcome.revision) in_doubt_.erase(&host);
      queue_.push_back(&host);
      alarm_.ring_within(committed(outcome) ? kRetryAfter / 10 : kRetryAfter);
    });
  }
}

void UnrecordedLists::update_records(const Host& host, const cluster::CopyList& list,
                                     store::Transaction& transaction) const {
  const cluster::StorePosition& present = context_.store.position();
  size_t bytes = 0;
  const auto is_full = [&] { return transaction.conditions.size() == kVmsInOneWrite || bytes > kBytesInOneWrite; };
  Names may_run_here;
  for (const cluster::Copy& copy : list.copies()) {
    const Vm* vm = context_.fleet.vm(copy.vm());
    if (!vm || !(copy.silent() || migration::may_adopt(vm->record, present, host.name, copy))) continue;
    may_run_here.insert(vm->name);
    if (has_order_to_end(host, copy, context_)) continue;
    if (copy.silent() || !copy.has_snapshot() || awaits_owner(host, copy, context_) || is_full()) continue;
    cluster::VmRecord record = vm->record;
    migration::make_current(record, present, context_.new_id());
    migration::adopt(record, host.name, host.record.run(), copy);
    if (vm->owner != &host) context_.renew_notice(record);
    swap_in(transaction, vm->record, vm->revision, record);
    Journal(record).on_adoption(transaction, copy.snapshot());
    bytes += copy.snapshot().ByteSizeLong() + record.ByteSizeLong();
  }
  for (const Vm* vm : host.vms) {
    if (vm->owner != &host || context_.is_current(vm->record) || may_run_here.contains(vm->name) || is_full()) continue;
    cluster::VmRecord record = vm->record;
    migration::mark_missing(record, present.generation(), last_policy_in(list, record));
    if (vm->record.missing_in() != present.generation()) swap_in(transaction, vm->record, vm->revision, record);
  }
}

void UnrecordedLists::update_list(const Host& host, const cluster::CopyList& list,
                                  store::Transaction& transaction) const {
  cluster::UnrecordedCopies record;
  const bool stands = host.unrecorded.generation() == context_.store.position().generation();
  if (stands) *record.mutable_orders_to_end() = host.unrecorded.orders_to_end();
  size_t bytes = 0;
  for (cluster::Copy copy : list.copies()) {
    // The host has yet to hear that it was adopted.
    const Vm* vm = context_.fleet.vm(copy.vm());
    if (vm && vm->owner == &host && context_.is_current(vm->record) && vm->record.epoch() == copy.epoch() &&
        migration::describes(vm->record, host.name, copy)) {
      continue;
    }
    copy.clear_snapshot();
    const cluster::Copy* stored = find_listed(host, copy.vm(), context_);
    copy.set_in_first_report(!host.accounted_for || (stands && host.unrecorded.cut_short()) ||
                             (stored && stored->in_first_report()));
    // An agent that has restarted no longer knows it.
    if (!copy.has_policy() && stored && stored->has_policy() && stored->vm_id() == copy.vm_id())
      *copy.mutable_policy() = stored->policy();
    copy.set_end(has_order_to_end(host, copy, context_));
    bytes += copy.ByteSizeLong();
    if (bytes > kBytesInOneWrite || record.copies_size() == kMostCopiesStored) {
      // Only for the first report's sake, or any host that is ever taken over could hold up every new name. Its copies
      // can also drop out later, as those before them grow.
      const auto drops_out = [&](const cluster::Copy& each) {
        return each.in_first_report() && each.vm() >= copy.vm();
      };
      record.set_cut_short(!host.accounted_for || (stands && host.unrecorded.cut_short()) ||
                           std::ranges::any_of(unrecorded_on(host, context_), drops_out));
      break;
    }
    *record.add_copies() = std::move(copy);
  }
  if (list.sequence() > 0) record.set_run(list.run());
  record.set_sequence(list.sequence());
  if (record.ByteSizeLong() > 0) record.set_generation(context_.store.position().generation());
  if (same(record, host.unrecorded) && !in_doubt_.contains(&host)) return;
  swap_in(transaction, keys::kUnrecorded + host.name, host.unrecorded_revision, record);
}

}  // namespace baton::control
