// The API's calls that cordon hosts and lift cordons. A call lifts the cordons of one owner, and says which remain.
#include "control/drain/cordons.h"
#include "control/orders/pending.h"
#include "control/parts.h"
#include "control/requests/etags.h"
#include "control/requests/selectors.h"
#include "control/requests/validation.h"
#include "control/rollout/steps.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

// These two bound an answer, whatever the size of the fleet.
constexpr size_t kMostRemainingCordons = 1000;
constexpr int kMostHostsNamed = 10;
// In bytes: a role, a colon and a name.
constexpr size_t kLongestOwner = 128;

// A call that lifts cordons.
struct Lift {
  Caller caller;
  v1::UncordonHostsRequest request;
  bool only_of_drains = false;

  const std::string& owner() const { return request.owner().empty() ? caller.value : request.owner(); }
  bool has_selector() const { return request.selector().ByteSizeLong() > 0; }
  bool applies_to(const v1::Cordon& cordon) const {
    return cordon.owner() == owner() && (request.cordon().empty() || request.cordon() == cordon.name()) &&
           (!only_of_drains || !cordon.drain().empty() || cordon.merged());
  }
};

absl::Status validate(const Lift& lift) {
  const std::string& cordon = lift.request.cordon();
  absl::Status status = cordon.empty() ? absl::OkStatus() : validate_name("cordon", cordon);
  if (cordon.empty() || lift.has_selector()) status.Update(control::validate(lift.request.selector()));
  if (lift.request.owner().size() > kLongestOwner) {
    status.Update(absl::InvalidArgumentError("the owner is too long; give it as `baton host show` does"));
  }
  return status;
}

absl::StatusOr<Names> hosts_to_lift(const Lift& lift, const Fleet& fleet) {
  const std::string& name = lift.request.cordon();
  if (name.empty()) return select_hosts(lift.request.selector(), fleet);
  const Cordon* cordon = fleet.cordon(name);
  if (!cordon) {
    return absl::NotFoundError(
        fmt::format("there is no cordon named {}; `baton host show` lists those that a host has", name));
  }
  const v1::Cordon& stored = cordon->stored();
  if (stored.owner() != lift.owner()) {
    return refused("cordon {0} ({1}) belongs to {2}; to lift it all the same, add `--owner {2}`", name, stored.reason(),
                   stored.owner());
  }
  if (!lift.applies_to(stored)) return refused("no drain made cordon {}; lift it with `baton host uncordon`", name);
  return lift.has_selector() ? select_hosts(lift.request.selector(), fleet) : cordon->hosts;
}

// A drain must not go on emptying a host that may take VMs again, so it loses the same hosts as its cordon.
// The cordon no longer stands for all that its selector matches, and so loses that.
void lift_from(store::Transaction& transaction, const Cordon& cordon, const Names& hosts, const Parts& parts) {
  cluster::CordonRecord record;
  *record.mutable_cordon() = cordon.stored();
  for (const auto& host : cordon.hosts) {
    if (!hosts.contains(host)) record.add_hosts(host);
  }
  const std::string key = keys::kCordon + cordon.name;
  if (record.hosts().empty()) {
    transaction.conditions.push_back({.key = key, .revision = cordon.revision});
    transaction.erases.push_back({key});
  } else {
    swap_in(transaction, key, cordon.revision, record);
  }

  const Drain* stored = parts.context.fleet.drain(cordon.stored().drain());
  if (!stored || (is_over(stored->stored()) && cordon.joined.empty())) return;
  Drain drain = with_joined_hosts(*stored, cordon, parts.context.clock.now_ms());
  if (!is_over(drain.stored()))
    drain.record = record.hosts().empty() ? parts.views.cancelled(drain) : parts.views.without_hosts(drain, hosts);
  swap_in(transaction, keys::kDrain + drain.name, drain.revision, drain.record);
}

// A worker may reboot its host at any moment, so only a report lifts that cordon. The condition on the step stops a
// lift that reaches the store after a worker has taken the host.
absl::Status yield_to_workers(store::Transaction& transaction, const Cordon& cordon, const Fleet& fleet) {
  if (cordon.hosts.size() != 1) return absl::OkStatus();
  const std::string& host = *cordon.hosts.begin();
  for (const auto& [name, rollout] : fleet.rollouts()) {
    const RolloutStep& step = rollout.step(host);
    if (step.record.drain() != cordon.name) continue;
    if (!step.record.lease().empty()) {
      return refused("{0} may be maintaining host {1}; once that is over, return it with `baton rollout done {2} {1}`",
                     step.record.worker(), host, name);
    }
    transaction.conditions.push_back({.key = step_key(rollout, host), .revision = step.revision});
  }
  return absl::OkStatus();
}

// A cordon that reached the store just ahead of the lift would be neither lifted nor refused.
void require_no_unseen_cordon(store::Transaction& transaction, const Names& hosts, const Fleet& fleet) {
  transaction.conditions.push_back(fleet.no_new_cordons());
  if (hosts.size() > kMostHostsBooked) return;
  for (const auto& name : hosts) {
    const Revision booked = std::min(fleet.hosts().at(name).booking.revision, fleet.caught_up());
    transaction.conditions.push_back({.key = keys::kBooking + name, .revision = booked});
  }
}

absl::StatusOr<Calls::Write> plan_lift(const Parts& parts, const Lift& lift, const Names& hosts) {
  const absl::StatusOr<Revision> seen = revision_seen(lift.request.etag(), parts.context);
  if (!seen.ok()) return seen.status();
  std::set<const Cordon*, ByName> lifted;
  for (const auto& name : hosts) {
    const Host& host = parts.context.fleet.hosts().at(name);
    for (const Cordon* cordon : host.cordons) {
      if (!lift.applies_to(cordon->stored())) continue;
      // A cordon's record also changes when it is lifted from other hosts, and lacks a host that has just joined.
      const Revision since =
          cordon->joined.contains(name) ? host.cordoned_at : std::min(cordon->revision, host.cordoned_at);
      if (since > *seen) return has_changed("the cordons of host", name);
      lifted.insert(cordon);
    }
  }
  Calls::Write write{.about = {hosts.begin(), hosts.end()}};
  // To lift one cordon by name says nothing about another that is on its way.
  if (lift.request.cordon().empty()) {
    write.decides = {cordons_of(lift.owner(), hosts)};
    require_no_unseen_cordon(write.transaction, hosts, parts.context.fleet);
  }
  if (lift.owner() != lift.caller.value) write.detail = "owned by " + lift.owner();
  Names halted;
  for (const Cordon* cordon : lifted) {
    if (absl::Status status = yield_to_workers(write.transaction, *cordon, parts.context.fleet); !status.ok())
      return status;
    lift_from(write.transaction, *cordon, hosts, parts);
    write.names.push_back(cordon->name);
    if (cordon->stored().drain().empty()) continue;
    for (const auto& host : cordon->hosts) {
      if (hosts.contains(host)) halted.insert(host);
    }
  }
  if (!halted.empty()) write.decides.push_back(halt_of(halted));
  return write;
}

v1::UncordonHostsResponse cordons_left_on(const Names& hosts, const Fleet& fleet) {
  v1::UncordonHostsResponse response;
  std::map<const Cordon*, v1::UncordonHostsResponse::Remaining*> listed;
  for (const auto& name : hosts) {
    const Host& host = fleet.hosts().at(name);
    if (!host.cordoned()) response.add_hosts(name);
    for (const Cordon* cordon : host.cordons) {
      if (!listed.contains(cordon)) {
        if (listed.size() == kMostRemainingCordons) continue;
        listed[cordon] = response.add_remaining();
        *listed[cordon]->mutable_cordon() = cordon->stored();
      }
      auto& remaining = *listed[cordon];
      remaining.set_host_count(remaining.host_count() + 1);
      if (remaining.hosts_size() < kMostHostsNamed) remaining.add_hosts(name);
    }
  }
  return response;
}

// Without a selector, the hosts are those of the named cordon. Once that is erased, only its drain can still say which
// they were, so the answer to a repeated call may leave them out.
Names hosts_of_repeated_call(const Lift& lift, const Fleet& fleet) {
  if (lift.has_selector()) return matching_hosts(lift.request.selector(), fleet);
  const Drain* drain = fleet.drain(lift.request.cordon());
  return drain ? drain->hosts : Names{};
}

void lift_cordons(Parts& parts, const std::string& call, const Lift& lift, Reply<v1::UncordonHostsResponse> reply) {
  if (absl::Status status = validate(lift); !status.ok()) return reply(status);
  const auto selected = std::make_shared<Names>();
  const auto plan = [&parts, lift, selected]() -> absl::StatusOr<Calls::Write> {
    absl::StatusOr<Names> hosts = hosts_to_lift(lift, parts.context.fleet);
    if (!hosts.ok()) return hosts.status();
    *selected = *std::move(hosts);
    return plan_lift(parts, lift, *selected);
  };
  const auto awaited = [&fleet = parts.context.fleet, lift, selected](const cluster::Receipt& receipt) {
    if (selected->empty()) *selected = hosts_of_repeated_call(lift, fleet);
    return awaited_of_drains({receipt.names().begin(), receipt.names().end()}, fleet, *selected);
  };
  parts.calls.change(
      {lift.caller, call, lift.request}, std::move(reply), plan,
      [&fleet = parts.context.fleet, selected](const auto& lifted) {
        v1::UncordonHostsResponse response = cordons_left_on(*selected, fleet);
        *response.mutable_lifted() = lifted;
        return response;
      },
      awaited);
}

absl::StatusOr<Calls::Write> plan_cordon(Context& context, const Caller& caller,
                                         const v1::CordonHostsRequest& request) {
  const absl::StatusOr<Names> hosts = select_hosts_to_cordon(request.selector(), request.force(), context.fleet);
  if (!hosts.ok()) return hosts.status();
  const v1::Cordon cordon = new_cordon(context.new_name("c"), caller, request.reason(), context);
  Calls::Write write{.names = {cordon.name()}, .about = {hosts->begin(), hosts->end()}, .detail = request.reason()};
  if (absl::Status status = add_cordon(write.transaction, cordon, request.selector(), *hosts, context.fleet);
      !status.ok())
    return status;
  return unless_overtaken(std::move(write), cordons_of(caller.value, *hosts), revision_seen(request.etag(), context),
                          context.fleet);
}

}  // namespace

void Api::cordon_hosts(const Caller& caller, v1::CordonHostsRequest request, Reply<v1::Cordon> reply) {
  absl::Status status = validate(request.selector());
  status.Update(validate_reason(request.reason()));
  if (request.reason().empty()) status.Update(absl::InvalidArgumentError("a cordon needs a reason; give one"));
  if (!status.ok()) return reply(status);
  parts_.calls.change(
      {caller, "CordonHosts", request}, std::move(reply),
      [this, caller, request] { return plan_cordon(parts_.context, caller, request); },
      // It was made, even if it has been lifted since.
      [this, caller, reason = request.reason()](const auto& names) {
        const Cordon* cordon = parts_.context.fleet.cordon(names[0]);
        return cordon ? cordon->stored() : new_cordon(names[0], caller, reason, parts_.context);
      },
      [this](const auto& receipt) { return awaited_of_cordon(receipt.names(0), parts_.context.fleet); });
}

void Api::uncordon_hosts(const Caller& caller, v1::UncordonHostsRequest request,
                         Reply<v1::UncordonHostsResponse> reply) {
  lift_cordons(parts_, "UncordonHosts", {caller, std::move(request)}, std::move(reply));
}

void Api::undrain_hosts(const Caller& caller, v1::UncordonHostsRequest request,
                        Reply<v1::UncordonHostsResponse> reply) {
  lift_cordons(parts_, "UndrainHosts", {caller, std::move(request), /*only_of_drains=*/true}, std::move(reply));
}

}  // namespace baton::control
