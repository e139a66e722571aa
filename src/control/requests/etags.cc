// Revisions and epochs come round again in a store that was rolled back, so each etag also names the store's history.
#include "control/requests/etags.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <ranges>

#include "control/requests/calls.h"

namespace baton::control {
namespace {

std::string generation_part(const Context& context) {
  return fmt::format("{:x}-", context.store.position().generation());
}

std::string identity_part(const Vm& vm, const Context& context) {
  // Two copies of a VM have one id. A request that was meant for one must not strike the other, once that is adopted.
  // Nor must one that was meant for a missing VM strike it once it is recovered.
  return fmt::format("{}{:x}-", generation_part(context), vm.record.id() ^ vm.record.adoption());
}

// To adopt or end a copy is to choose between it and the recorded VM of that name, so the etag stands for that too.
std::string state_part(const std::string& host, const cluster::Copy& copy, const Context& context) {
  std::string etag = fmt::format("{:x}-{:x}-{}-{:d}", context.store.position().timeline(), copy.lineage(), copy.epoch(),
                                 copy.given_up());
  const Vm* vm = context.fleet.vm(copy.vm());
  if (!vm) return etag;
  // Its guest may have confirmed writes if its host has been back since.
  const Revision owner = vm->owner->name == host ? 0 : vm->owner->revision;
  return fmt::format("{}-{:x}-{}-{:d}-{}", etag, vm->record.id() ^ vm->record.adoption(), vm->record.epoch(),
                     vm->record.deleting(), owner);
}

// The timeline, since a rollback begins a generation only once a host has proved it.
std::string all_but_revision(const Vm& vm, const Context& context) {
  return fmt::format("{}{:x}-", identity_part(vm, context), context.store.position().timeline());
}

// The cluster's clock stands still while no controller runs, so by itself it would also take in what was done before
// an outage. That is left out only if this machine's monotonic clock has timed it.
bool is_timed_as_older(Duration time, uint64_t steady_clock, uint64_t steady_ms, const Context& context) {
  const bool timed_here = steady_clock != 0 && steady_clock == context.options.steady_clock;
  return timed_here && steady_ms + to_ms(time) < to_ms(context.now().time_since_epoch());
}

// A restore loses receipts, though what their calls did may last.
bool cannot_look_back(Duration time, const Context& context) {
  if (time >= kLongestLookBack) return true;
  const cluster::ClusterRecord& record = context.store.record();
  return record.restored_at() != 0 && context.clock.since(record.restored_ms()) < time &&
         !is_timed_as_older(time, record.restored_steady_clock(), record.restored_steady_ms(), context);
}

// Newest first.
std::vector<const Receipt*> receipts_of_last(Duration time, const Context& context) {
  std::vector<const Receipt*> receipts;
  for (const auto& [order, key] : context.fleet.receipts_by_age() | std::views::reverse) {
    const Receipt& receipt = context.fleet.receipts().at(key);
    if (context.clock.since(receipt.record.created().cluster_ms()) >= time) break;
    if (!is_timed_as_older(time, receipt.record.steady_clock(), receipt.record.steady_ms(), context))
      receipts.push_back(&receipt);
  }
  return receipts;
}

// The oldest are erased first. If one from before that revision is left, so are those of all the calls since.
bool receipts_reach_back_to(Revision revision, const Fleet& fleet) {
  const Fleet::Timeline& by_age = fleet.receipts_by_age();
  return !by_age.empty() && fleet.receipts().at(by_age.begin()->second).revision <= revision;
}

}  // namespace

v1::Instant instant_now(const Context& context) {
  v1::Instant instant;
  instant.set_clock(context.options.instance);
  instant.set_ms(std::chrono::floor<std::chrono::milliseconds>(context.now().time_since_epoch()).count());
  return instant;
}

absl::StatusOr<Duration> time_since(const v1::Instant& instant, const Context& context) {
  const v1::Instant now = instant_now(context);
  if (instant.clock() != now.clock()) {
    return absl::AbortedError(
        "decided_at is by another controller's clock; work it out again from this one's Cluster.now");
  }
  const int64_t earliest = now.ms() - static_cast<int64_t>(to_ms(kLongestLookBack));
  return from_ms(now.ms() - std::clamp<int64_t>(instant.ms(), earliest, now.ms()));
}

Meanwhile look_back(Duration waited, const Context& context) {
  if (cannot_look_back(waited, context)) return {.cannot_tell = true};
  Meanwhile meanwhile;
  for (const Receipt* receipt : receipts_of_last(waited, context)) {
    const std::string& call = receipt->record.entry().call();
    const bool renews = call == "CreateVm" || call == "AdoptVm" || call == "RecoverVms" || call == "EndUnrecordedVm";
    if (renews) meanwhile.renewed.insert(receipt->record.names().begin(), receipt->record.names().end());
    meanwhile.before = std::min(meanwhile.before, receipt->revision - 1);
  }
  return meanwhile;
}

std::string etag_of_cluster(const Context& context, Duration waited) {
  if (cannot_look_back(waited, context)) return "none";
  Revision seen = std::max(context.fleet.caught_up(), context.fleet.shown());
  for (const Receipt* receipt : receipts_of_last(waited, context)) seen = std::min(seen, receipt->revision - 1);
  return fmt::format("{}{:x}-{:x}-{:x}", generation_part(context), context.store.position().timeline(), seen,
                     context.clock.now_ms());
}

std::string etag_of(const Host& host, const Context& context) {
  return generation_part(context) + std::to_string(host.record.run());
}

std::string etag_of(const Vm& vm, const Context& context, const Meanwhile& meanwhile) {
  if (meanwhile.cannot_tell || meanwhile.renewed.contains(vm.name)) return "none";
  return all_but_revision(vm, context) + std::to_string(std::min(vm.revision, meanwhile.before));
}

std::string etag_of(const std::string& host, const cluster::Copy& copy, const Context& context,
                    const Meanwhile& meanwhile) {
  if (meanwhile.cannot_tell) return "none";
  // The first part says how these records are now, which is not how the caller could have seen them.
  const Vm* vm = context.fleet.vm(copy.vm());
  if (vm && (vm->revision > meanwhile.before || (vm->owner->name != host && vm->owner->revision > meanwhile.before)))
    return "none";
  return fmt::format("{}-{}", state_part(host, copy, context),
                     std::min(std::max(context.fleet.caught_up(), context.fleet.shown()), meanwhile.before));
}

bool is_of_same_vm(const std::string& etag, const Vm& vm, const Context& context) {
  return etag.starts_with(identity_part(vm, context));
}

bool is_unchanged(const std::string& etag, const Vm& vm, const Context& context) {
  const std::string prefix = all_but_revision(vm, context);
  Revision seen = 0;
  return etag.starts_with(prefix) && absl::SimpleAtoi(etag.substr(prefix.size()), &seen) && seen >= vm.same_since &&
         seen <= vm.revision;
}

absl::StatusOr<Revision> revision_seen(const std::string& etag, const Context& context) {
  if (etag.empty()) return refused("the request lacks an etag; call GetCluster, and quote Cluster.etag");
  std::vector<uint64_t> numbers;
  for (const absl::string_view part : absl::StrSplit(etag, absl::MaxSplits('-', 3))) {
    if (uint64_t number = 0; absl::SimpleHexAtoi(part, &number)) numbers.push_back(number);
  }
  if (numbers.size() != 4) return has_changed("cluster", context.options.cluster.value);
  cluster::StorePosition seen;
  seen.set_generation(numbers[0]);
  seen.set_timeline(numbers[1]);
  seen.set_revision(numbers[2]);
  const bool kept = continuity(seen, context.store.record(), context.store.position().revision()) == Continuity::kKept;
  const bool crowded_out = context.fleet.receipts_by_age().size() >= context.options.most_receipts &&
                           !receipts_reach_back_to(static_cast<Revision>(seen.revision()), context.fleet);
  if (kept && !crowded_out && context.clock.since(numbers[3]) < context.options.keep_receipts) return seen.revision();
  return has_changed("cluster", context.options.cluster.value);
}

absl::StatusOr<Revision> revision_seen(const std::string& etag, const Vm& vm, const Context& context) {
  if (etag.empty()) return refused("the request lacks an etag; call GetVm, and quote Vm.etag");
  Revision revision = 0;
  const bool fits = is_of_same_vm(etag, vm, context) && absl::SimpleAtoi(etag.substr(etag.rfind('-') + 1), &revision);
  if (fits && (vm.revision <= revision || receipts_reach_back_to(revision, context.fleet))) return revision;
  return has_changed("VM", vm.name);
}

absl::StatusOr<Revision> revision_seen(const std::string& etag, const std::string& host, const cluster::Copy& copy,
                                       const Context& context) {
  const std::string state = state_part(host, copy, context) + "-";
  if (Revision revision = 0; etag.starts_with(state) && absl::SimpleAtoi(etag.substr(state.size()), &revision))
    return revision;
  return has_changed("that copy of", copy.vm());
}

absl::Status has_changed(std::string_view kind, const std::string& name) {
  return refused(
      "{} {} may have changed since you looked, or the request lacks its etag; look again, and ask anew if you still "
      "want to",
      kind, name);
}

}  // namespace baton::control
