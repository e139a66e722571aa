// Each role's limits.
#include "control/server/access/accounts.h"

#include "control/requests/calls.h"

namespace baton::control {
namespace {

using security::Role;

// By Resource. A watch begins with every migration that is kept, which takes about 100 MiB at most.
constexpr std::array<size_t, 3> kViewerLimits = {1000, 64, (256_MiB).count()};
constexpr std::array<size_t, 3> kOperatorLimits = {10'000, 250, (1_GiB).count()};
// A host needs one stream. The others are those that it has given up on, unknown to us.
constexpr std::array<size_t, 3> kHostLimits = {0, 16, (256_MiB).count()};
constexpr std::array<const char*, 3> kNames = {"calls of yours under way", "streams of yours open",
                                               "bytes waiting for you to read them"};

// etcd keeps up to a minute of history, so one host can account for about 270 MiB of its 8 GiB.
constexpr Rate kHostRate{4 << 20};
// Enough to start 10,000 VMs at once.
constexpr Bytes kHostBurst = 32_MiB;

std::array<size_t, 3> limits_of(Role role) {
  if (role == Role::kViewer) return kViewerLimits;
  return role == Role::kHost ? kHostLimits : kOperatorLimits;
}

}  // namespace

Account::Account(Role role) : limits_(limits_of(role)) {}

absl::StatusOr<Account::Hold> Account::hold(Resource resource, size_t amount) {
  const auto index = static_cast<size_t>(resource);
  const size_t used = used_.at(index) += amount;
  Hold hold{{shared_from_this(), &used_.at(index)}, amount};
  if (used > limits_.at(index)) return overloaded(kNames.at(index));
  return hold;
}

Duration Account::charge(Bytes cost, Time now) {
  const std::scoped_lock lock{mutex_};
  paid_until_ = std::max(paid_until_, now) + kHostRate.time_for(cost);
  return std::max<Duration>(paid_until_ - now - kHostRate.time_for(kHostBurst), Duration::zero());
}

std::shared_ptr<Account> Accounts::of(const security::Identity& identity) {
  // Without TLS nobody has a name. Hosts then have an account for each stream, and everyone else is one operator.
  if (identity.name.empty() && identity.role == Role::kHost) return std::make_shared<Account>(Role::kHost);
  const security::Identity holder = identity.name.empty() ? security::Identity{Role::kOperator, ""} : identity;
  const std::scoped_lock lock{mutex_};
  std::shared_ptr<Account>& account = accounts_[to_string(holder)];
  if (!account) account = std::make_shared<Account>(holder.role);
  return account;
}

}  // namespace baton::control
