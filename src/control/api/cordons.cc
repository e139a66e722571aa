// Writes a cordon's record, and limits how many one owner may put on a host.
#include "control/api/cordons.h"

#include "control/requests/calls.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

// In bytes. The reason is repeated for each host in a list.
constexpr size_t kLongestReason = 200;
// More than this means that a script is leaking them. The limit is per owner, so that it cannot lock the others out.
constexpr int kMostCordonsOfOneOwner = 32;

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

absl::Status add_cordon(store::Transaction& transaction, const v1::Cordon& cordon, const Names& hosts,
                        const Fleet& fleet) {
  for (const auto& host : hosts) {
    const auto held = std::ranges::count_if(fleet.hosts().at(host).cordons, [&](const Cordon* earlier) {
      return earlier->stored().owner() == cordon.owner();
    });
    if (held < kMostCordonsOfOneOwner) continue;
    return refused("you already have {0} cordons on host {1}; lift some with `baton host uncordon {1}`", held, host);
  }

  cluster::CordonRecord record;
  *record.mutable_cordon() = cordon;
  record.mutable_hosts()->Add(hosts.begin(), hosts.end());
  swap_in(transaction, keys::kCordon + cordon.name(), 0, record);
  transaction.puts.push_back({keys::kNewestCordon, cordon.name()});
  return absl::OkStatus();
}

}  // namespace baton::control
