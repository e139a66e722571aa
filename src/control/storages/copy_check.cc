// A host that is taken for a copy goes on reporting its storage, and so is checked again until the two agree.
#include "control/storages/copy_check.h"

#include <fmt/core.h>

#include <ranges>

#include "control/placement/pools/host_storage.h"
#include "control/state/canonical_bytes.h"

namespace baton::control {
namespace {

constexpr Duration kWaitForEachWitness = 1s;
constexpr size_t kMostWitnesses = 3;
// A witness that is up and silent may have a mount that hangs for good.
constexpr Duration kLongestWait = 30s;
constexpr Duration kLookAgainAfter = 200ms;
// Bounds the search in a large fleet, where a pool's hosts mostly have names that sort together.
constexpr size_t kMostHostsSearched = 256;

bool can_witness(const Host& host, const std::string& id) {
  const v1::HostStorage& storage = host.record.storage();
  return host.up() && storage.id() == id && !storage.unconfirmed() && storage.refusal().empty();
}

// Whether the verdict on this copy can stand with no witness. Once every host that had the original is fenced or
// removed, the first copy by name takes its place, and the others are compared with that. Guests' marks still keep them
// from booting on it if it is old.
bool may_have_original(const Fleet& fleet, const Host& copy) {
  return std::ranges::any_of(fleet.hosts() | std::views::values, [&](const Host& host) {
    const v1::HostStorage& storage = host.record.storage();
    if (storage.id() != copy.record.storage().id() || host.record.fenced() || host.record.removed()) return false;
    return !storage.is_copy() || (host.up() && !storage.unconfirmed() && host.name < copy.name);
  });
}

v1::HostStorage as_copy(v1::HostStorage found, const std::string& witness) {
  found.set_is_copy(true);
  found.set_refusal(fmt::format(
      "--storage-dir is a copy of storage {}: host {} has that id too, and does not see what this one "
      "writes. Mount the same folder on both, and restart the agent whose mount you changed; or if that host "
      "is gone for good, fence it",
      found.id(), witness));
  return found;
}

}  // namespace

CopyCheck::CopyCheck(Context& context, const Sessions& sessions, StorageProbes& probes)
    : context_(context), sessions_(sessions), probes_(probes), alarm_(context.timers, [this] { advance_all(); }) {}

bool CopyCheck::takes_on(const Host& host, const v1::HostStorage& found, uint64_t registration) {
  const auto earlier = checks_.find(host.name);
  if (earlier != checks_.end()) {
    const Check& check = earlier->second;
    const bool is_same_file =
        check.question.run().run() == host.record.run() && check.question.registration() == registration;
    if (is_same_file && same(check.found, found)) return true;
    checks_.erase(earlier);
  }
  if (registration == 0 || !storage_to_record(host, found).refusal().empty()) return false;
  Check check{.found = found, .began = context_.now()};
  check.question.mutable_run()->set_host(host.name);
  check.question.mutable_run()->set_run(host.record.run());
  check.question.set_registration(registration);
  if (!next_witness(host, check) && !host.record.storage().is_copy()) return false;
  checks_.emplace(host.name, std::move(check));
  alarm_.ring_soon();
  return true;
}

// One that is attached here needs no other controller to pass the question on.
const Host* CopyCheck::next_witness(const Host& host, const Check& check) const {
  const auto& hosts = context_.fleet.hosts();
  const Host* elsewhere = nullptr;
  auto next = hosts.find(host.name);
  for (size_t searched = 1; searched < std::min(hosts.size(), kMostHostsSearched); ++searched) {
    if (++next == hosts.end()) next = hosts.begin();
    const Host& other = next->second;
    const auto is_of_other = [&](const auto& probe) { return probe->message.host() == other.name; };
    if (!can_witness(other, check.found.id()) || std::ranges::any_of(check.asked, is_of_other)) continue;
    if (sessions_.attached(other.name)) return &other;
    if (!elsewhere) elsewhere = &other;
  }
  return elsewhere;
}

bool CopyCheck::advance(const Host& host, Check& check) {
  const auto conclude = [&](const v1::HostStorage& storage) {
    record_storage(host, storage, context_, [] {});
    return true;
  };
  // It may be the witness that has a copy, so one that sees the run outweighs those that do not.
  std::string accuser;
  bool is_awaited = false;
  for (const auto& probe : check.asked) {
    const Host* witness = context_.fleet.host(probe->message.host());
    is_awaited |= !probe->answered && witness && can_witness(*witness, check.found.id());
    if (!probe->answered || !probe->message.error().empty()) continue;
    if (!probe->message.run_is_missing()) return conclude(check.found);
    accuser = probe->message.host();
  }
  const auto* last = check.asked.empty() ? nullptr : check.asked.back().get();
  if (last && !last->answered && context_.now() < last->asked_at + kWaitForEachWitness) {
    alarm_.ring_by(last->asked_at + kWaitForEachWitness);
    return false;
  }
  if (const Host* witness = check.asked.size() < kMostWitnesses ? next_witness(host, check) : nullptr) {
    cluster::StorageProbe question = check.question;
    question.set_host(witness->name);
    check.asked.push_back(probes_.ask(std::move(question), [this] { alarm_.ring_soon(); }));
    alarm_.ring_within(kWaitForEachWitness);
    return false;
  }
  if (!accuser.empty()) return conclude(as_copy(check.found, accuser));
  if (is_awaited && context_.now() < check.began + kLongestWait) {
    alarm_.ring_within(kLookAgainAfter);
    return false;
  }
  v1::HostStorage before = host.record.storage();
  before.clear_unconfirmed();
  const bool stands = before.is_copy() && before.id() == check.found.id() && may_have_original(context_.fleet, host);
  return conclude(stands ? before : check.found);
}

void CopyCheck::advance_all() {
  for (auto next = checks_.begin(); next != checks_.end();) {
    const Host* host = context_.fleet.host(next->first);
    const bool is_current = host && host->record.run() == next->second.question.run().run();
    next = !is_current || advance(*host, next->second) ? checks_.erase(next) : std::next(next);
  }
}

}  // namespace baton::control
