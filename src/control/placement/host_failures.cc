// Reads failures and successes out of the changes to VMs' records. See journal/avoiding-hosts.md.
#include "control/placement/host_failures.h"

#include <fmt/core.h>

namespace baton::control {
namespace {

// Most such faults pass in a moment, and a drain should soon use the host's link again.
constexpr Duration kAfterALostAttempt = 2s;
// The host itself has said that it cannot run the VM, which seldom passes by itself.
constexpr Duration kAfterARefusal = 30s;
constexpr Duration kLongestAvoidance = 10min;
constexpr Duration kRememberedFor = 1h;
// A host that has failed to start more than this many is at fault, whatever they do elsewhere.
constexpr size_t kMostVmsAtFault = 16;
constexpr size_t kMostHostsRemembered = 8;
constexpr Duration kRestForEachFailedStart = 50ms;
// Less than the time after which the VM's owner tries again.
constexpr Duration kLongestRest = 1s;

uint64_t epoch_of_start_failure(const cluster::VmRecord& record) {
  return record.start_failures().empty() ? 0 : record.start_failures().rbegin()->epoch();
}

}  // namespace

void HostFailures::Scope::widen(const Scope& other) {
  if (source != other.source) source.clear();
  if (!unstarted_vms.empty()) unstarted_vms.insert(other.unstarted_vms.begin(), other.unstarted_vms.end());
  if (other.unstarted_vms.empty() || unstarted_vms.size() > kMostVmsAtFault) unstarted_vms.clear();
  least_memory_bytes = std::min(least_memory_bytes, other.least_memory_bytes);
}

HostFailures::HostFailures(Fleet& fleet, const ClusterClock& clock) : fleet_(fleet), clock_(clock) {
  fleet.add_listener(*this);
}

void HostFailures::on_host(const Host& host) {
  const auto failure = failures_.find(&host);
  if (failure != failures_.end() && failure->second.run != host.record.run()) failure->second.scope.reset();
}

void HostFailures::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision /*revision*/) {
  // What is there when the mirror is first read may be of any age.
  if (!fleet_.ready()) return;
  if (!vm || vm->record.owner() != before.owner()) {
    if (vm && before.attempt().destination() == vm->record.owner()) blame_those_that_turned_away(*vm);
    tried_in_vain_.erase(before.name());
    turned_away_.erase(before.name());
  }
  if (!vm) {
    if (failed_starts_.erase(before.name()) == 0) return;
    for (auto& [host, failure] : failures_) {
      std::optional<Scope>& scope = failure.scope;
      if (scope && scope->unstarted_vms.erase(before.name()) > 0 && scope->unstarted_vms.empty()) scope.reset();
    }
    return;
  }
  const cluster::VmRecord& record = vm->record;
  if (record.ending().has_failure() && (!before.has_ending() || before.last_attempt() != record.last_attempt())) {
    on_ending(*vm);
  }
  if (epoch_of_start_failure(record) > epoch_of_start_failure(before)) {
    const cluster::StartFailure& failure = *record.start_failures().rbegin();
    FailedStarts& starts = failed_starts_[vm->name];
    ++starts.count;
    if (starts.hosts.size() < kMostHostsRemembered) starts.hosts.insert(failure.host());
    note(failure.host(), {.unstarted_vms = {vm->name}, .least_memory_bytes = vm->resources.memory_bytes},
         kAfterARefusal, fmt::format("could not start VM {}: {}", vm->name, failure.reason()));
  }
  if (record.start_failures().empty()) failed_starts_.erase(vm->name);
  if (record.running_run() != 0 && (before.running_run() == 0 || before.epoch() != record.epoch())) {
    on_running(*vm, before.owner());
  }
}

void HostFailures::on_ending(const Vm& vm) {
  const cluster::Ending& ending = vm.record.ending();
  // An order to end the VM ends the arriving copy too.
  if (ending.blameless() || vm.record.deleting() || vm.record.power() != cluster::VmRecord::ON) return;
  std::string what = fmt::format("did not get VM {} from {}: {}", vm.name, ending.source(), ending.failure().detail());
  switch (ending.failure().reason()) {
    case v1::REASON_NO_CAPACITY:
      return note(ending.destination(), {.least_memory_bytes = vm.resources.memory_bytes}, kAfterARefusal,
                  std::move(what));
    case v1::REASON_PEER_LOST:
    case v1::REASON_INCOMPATIBLE:
    case v1::REASON_DEVICE:
    case v1::REASON_CHECKSUM:
      return note(ending.destination(), {.source = ending.source()}, kAfterALostAttempt, std::move(what));
    case v1::REASON_CANCELLED:
      return;
    case v1::REASON_START_FAILED:
      if (auto& hosts = turned_away_[vm.name]; hosts.size() < kMostHostsRemembered)
        hosts[ending.destination()] = std::move(what);
      [[fallthrough]];
    default:
      tried_in_vain_[vm.name][ending.destination()] = clock_.now_ms();
  }
}

// A later migration may succeed because the VM has been mended.
void HostFailures::on_migration(const Migration& migration) {
  if (migration.stored().state() == v1::Migration::FAILED) turned_away_.erase(migration.stored().vm());
}

void HostFailures::blame_those_that_turned_away(const Vm& vm) {
  auto* hosts = find(turned_away_, vm.name);
  if (!hosts) return;
  for (const auto& [host, what] : *hosts) {
    if (host != vm.owner->name) note(host, {.least_memory_bytes = vm.resources.memory_bytes}, kAfterARefusal, what);
  }
}

void HostFailures::on_running(const Vm& vm, const std::string& came_from) {
  const auto failure = failures_.find(vm.owner);
  if (failure == failures_.end()) return;
  std::optional<Scope>& scope = failure->second.scope;
  if (!scope || vm.resources.memory_bytes < scope->least_memory_bytes) return;
  if (scope->source.empty() || scope->source == came_from) scope.reset();
}

void HostFailures::note(const std::string& host_name, const Scope& scope, Duration at_least, std::string what) {
  const Host* host = fleet_.host(host_name);
  // A cordon turns VMs away from a sound host.
  if (!host || host->cordoned()) return;
  const Failure* last = last_of(*host);
  Scope all = scope;
  Duration time = at_least;
  if (last && last->scope) {
    all.widen(*last->scope);
    // Attempts that fail together count once.
    time = std::clamp(last->avoided_for * (clock_.since(last->at_ms) < last->avoided_for ? 1 : 2), at_least,
                      kLongestAvoidance);
  }
  failures_[host] = {std::move(what), clock_.now_ms(), host->record.run(), std::move(all), time};

  auto& [earlier, latest] = racks_[host->spec().rack()];
  if (latest.host != host) earlier = latest;
  latest = {host, clock_.now_ms()};
}

const HostFailures::Failure* HostFailures::last_of(const Host& host) const {
  const auto found = failures_.find(&host);
  return found != failures_.end() && clock_.since(found->second.at_ms) < kRememberedFor ? &found->second : nullptr;
}

HostFailures::Doubts HostFailures::doubts_about(const Host& host, const Wish& wish) const {
  const auto is_since = [&](uint64_t at_ms) { return wish.failing_since_ms && at_ms >= *wish.failing_since_ms; };
  const auto* tries = wish.failing_since_ms ? find(tried_in_vain_, wish.vm) : nullptr;
  const uint64_t* tried_at = tries ? find(*tries, host.name) : nullptr;
  Doubts doubts{.tried = host.name == wish.last_resort || (tried_at && is_since(*tried_at))};
  if (const auto* rack = wish.failing_since_ms ? find(racks_, host.spec().rack()) : nullptr) {
    doubts.rack_tried = rack->front().host && is_since(rack->front().at_ms);
  }
  const Failure* last = last_of(host);
  if (!last || !last->scope) return doubts;
  const Scope& scope = *last->scope;
  if (wish.need.resources.memory_bytes < scope.least_memory_bytes) return doubts;
  if (!scope.source.empty() && (!wish.source || wish.source->name != scope.source)) return doubts;
  if (!scope.unstarted_vms.contains(wish.vm) && may_be_the_vms_fault(scope)) return doubts;
  doubts.tried |= is_since(last->at_ms);
  doubts.avoided = clock_.since(last->at_ms) < last->avoided_for;
  return doubts;
}

bool HostFailures::is_avoided(const Host& host) const {
  const Failure* last = last_of(host);
  return last && last->scope && clock_.since(last->at_ms) < last->avoided_for && !may_be_the_vms_fault(*last->scope);
}

bool HostFailures::may_be_the_vms_fault(const Scope& scope) const {
  const auto is_down = [this](const std::string& vm) { return fleet_.unstartable_vms().contains(vm); };
  return !scope.unstarted_vms.empty() && std::ranges::all_of(scope.unstarted_vms, is_down);
}

Duration HostFailures::rest_of(const Vm& vm) const {
  const FailedStarts* starts = find(failed_starts_, vm.name);
  const Failure* last = last_of(*vm.owner);
  if (!starts || !last) return {};
  return std::min(kRestForEachFailedStart * (starts->count - 1), kLongestRest) - clock_.since(last->at_ms);
}

const Names& HostFailures::hosts_that_failed_to_start(const std::string& vm) const {
  static const Names kNone;
  const FailedStarts* starts = find(failed_starts_, vm);
  return starts ? starts->hosts : kNone;
}

size_t HostFailures::avoided_hosts() const {
  return std::ranges::count_if(failures_, [this](const auto& entry) { return is_avoided(*entry.first); });
}

std::string HostFailures::describe_last(const Host& host) const {
  const Failure* last = last_of(host);
  return last ? fmt::format("{} ago it {}", to_string(clock_.since(last->at_ms)), last->what) : "";
}

}  // namespace baton::control
