// Writes a cordon's record, and limits how many one owner may put on a host.
#include "control/drain/cordons.h"

#include <xxhash.h>

#include "control/placement/booking.h"
#include "control/requests/calls.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

// In bytes. The reason is repeated for each host in a list.
constexpr size_t kLongestReason = 200;
// More than this means that a script is leaking them. The limit is per owner, so that it cannot lock the others out.
constexpr int kMostCordonsOfOneOwner = 32;

using Cordons = std::set<const Cordon*, ByName>;

// Those that must go for the owner to have room for another on each of the hosts.
absl::StatusOr<Cordons> cordons_to_merge(const std::string& owner, const Names& hosts, const Fleet& fleet) {
  Cordons chosen;
  for (const auto& host : hosts) {
    int held = 0;
    std::vector<const Cordon*> of_past_drains;
    for (const Cordon* cordon : fleet.hosts().at(host).cordons) {
      if (cordon->stored().owner() != owner || cordon->stored().merged() || chosen.contains(cordon)) continue;
      ++held;
      const Drain* drain = fleet.drain(cordon->stored().drain());
      if (drain && is_over(drain->stored())) of_past_drains.push_back(cordon);
    }
    if (held < kMostCordonsOfOneOwner) continue;
    if (of_past_drains.empty()) {
      return refused(
          "you already have {0} cordons on host {1}, plain or of unfinished drains; wait for a drain, or lift one that "
          "`baton host show {1}` lists with `baton host uncordon --cordon NAME`",
          held, host);
    }
    // The oldest may be from before a script began to repeat itself, and the newest are the likeliest to be in use.
    chosen.insert(of_past_drains[of_past_drains.size() / 2]);
  }
  return chosen;
}

// No drain has the merged cordon's name, so no script lifts it in lifting its own.
void merge_cordons(store::Transaction& transaction, const Cordons& cordons, const Fleet& fleet) {
  const v1::Cordon& oldest = (*cordons.begin())->stored();
  const std::string name = fmt::format("e-{:016x}", XXH3_64bits(oldest.owner().data(), oldest.owner().size()));
  const Cordon* earlier = fleet.cordon(name);
  Names hosts = earlier ? earlier->hosts : Names{};
  for (const Cordon* cordon : cordons) {
    hosts.insert(cordon->hosts.begin(), cordon->hosts.end());
    transaction.conditions.push_back({.key = keys::kCordon + cordon->name, .revision = cordon->revision});
    transaction.erases.push_back({keys::kCordon + cordon->name});
  }
  cluster::CordonRecord record;
  v1::Cordon& merged = *record.mutable_cordon() = earlier ? earlier->stored() : oldest;
  merged.set_name(name);
  merged.set_reason("earlier drains");
  merged.clear_drain();
  merged.set_merged(true);
  record.mutable_hosts()->Add(hosts.begin(), hosts.end());
  swap_in(transaction, keys::kCordon + name, earlier ? earlier->revision : 0, record);
}

}  // namespace

absl::Status validate_reason(const std::string& reason) {
  if (reason.size() <= kLongestReason) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("the reason may be {} bytes at most; shorten it", kLongestReason));
}

v1::Cordon new_cordon(const std::string& name, const Caller& owner, const std::string& reason, const Context& context) {
  v1::Cordon cordon;
  cordon.set_name(name);
  cordon.set_owner(owner.value);
  cordon.set_reason(reason);
  cordon.set_created_at(context.wall_ms());
  return cordon;
}

absl::Status add_cordon(store::Transaction& transaction, const v1::Cordon& cordon, const v1::HostSelector& selector,
                        const Names& hosts, const Fleet& fleet) {
  const absl::StatusOr<Cordons> surplus = cordons_to_merge(cordon.owner(), hosts, fleet);
  if (!surplus.ok()) return surplus.status();
  if (!surplus->empty()) merge_cordons(transaction, *surplus, fleet);

  cluster::CordonRecord record;
  *record.mutable_cordon() = cordon;
  record.mutable_hosts()->Add(hosts.begin(), hosts.end());
  if (selector.hosts().empty() || !selector.racks().empty()) {
    *record.mutable_selector()->mutable_racks() = selector.racks();
    *record.mutable_selector()->mutable_labels() = selector.labels();
  }
  swap_in(transaction, keys::kCordon + cordon.name(), 0, record);
  if (hosts.size() > kMostHostsBooked || record.selector().ByteSizeLong() > 0) {
    stop_placements(transaction, record, fleet);
  } else {
    for (const auto& host : hosts) stop_bookings(transaction, host);
  }
  return absl::OkStatus();
}

Drain with_joined_hosts(Drain drain, const Cordon& cordon, uint64_t now_ms) {
  for (const auto& host : cordon.joined) {
    if (!drain.hosts.insert(host).second) continue;
    drain.record.add_hosts(host);
    (*drain.record.mutable_joined_at())[host] = now_ms;
  }
  drain.record.mutable_drain()->set_hosts(drain.hosts.size());
  return drain;
}

store::Transaction record_joined_hosts(const Cordon& cordon, const Fleet& fleet, uint64_t now_ms) {
  store::Transaction transaction{.puts = {{keys::kNewestCordon, cordon.name}}};
  cluster::CordonRecord record = cordon.record;
  record.mutable_hosts()->Add(cordon.joined.begin(), cordon.joined.end());
  swap_in(transaction, keys::kCordon + cordon.name, cordon.revision, record);
  const std::string& name = cordon.stored().drain();
  if (const Drain* drain = fleet.drain(name)) {
    swap_in(transaction, keys::kDrain + name, drain->revision, with_joined_hosts(*drain, cordon, now_ms).record);
  } else if (!name.empty()) {
    // The mirror may have only the first of the two records yet.
    transaction.conditions.push_back({.key = keys::kDrain + name, .revision = 0});
  }
  return transaction;
}

}  // namespace baton::control
