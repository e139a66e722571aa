// A drain is one record, written together with the cordon on its hosts.
#include "control/drain/start.h"

#include "control/drain/cordons.h"
#include "control/requests/selectors.h"
#include "control/requests/validation.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

constexpr size_t kMostUnfinished = 1000;

}  // namespace

v1::Drain describe_drain(const v1::StartDrainRequest& request, const Names& hosts) {
  v1::Drain drain;
  *drain.mutable_selector() = request.selector();
  *drain.mutable_limits() = request.limits();
  if (request.has_zone()) *drain.mutable_zone() = request.zone();
  *drain.mutable_settings() = with_defaults(request.settings());
  drain.set_priority(request.priority());
  if (request.has_overrides()) *drain.mutable_overrides() = request.overrides();
  drain.set_hosts(hosts.size());
  return drain;
}

absl::StatusOr<NewDrain> plan_drain(const v1::StartDrainRequest& request, const Caller& owner, const Context& context,
                                    std::optional<uint64_t> noticed_at) {
  absl::StatusOr<Names> hosts = select_hosts_to_cordon(request.selector(), request.force(), context.fleet);
  if (!hosts.ok()) return hosts.status();
  // A rollout keeps to a limit of its own, and takes nothing from this one.
  size_t most = kMostUnfinished;
  for (const auto& [name, rollout] : context.fleet.rollouts())
    most += rollout.hosts_in[v1::RolloutHost::EMPTYING].size();
  if (context.fleet.unfinished_drains().size() >= most) return overloaded("unfinished drains");

  cluster::DrainRecord record;
  v1::Drain& drain = *record.mutable_drain() = describe_drain(request, *hosts);
  drain.set_name(context.new_name("d"));
  drain.set_created_at(context.wall_ms());
  *record.mutable_created() = context.moment();
  record.set_generation(context.store.position().generation());
  if (drain.has_zone()) drain.mutable_zone()->set_generation(record.generation());
  if (noticed_at) record.set_noticed_at(*noticed_at);
  record.mutable_hosts()->Add(hosts->begin(), hosts->end());
  store::Transaction transaction;
  swap_in(transaction, keys::kDrain + drain.name(), 0, record);

  v1::Cordon cordon = new_cordon(drain.name(), owner, request.reason().empty() ? "drain" : request.reason(), context);
  cordon.set_drain(drain.name());
  if (absl::Status status = add_cordon(transaction, cordon, request.selector(), *hosts, context.fleet); !status.ok())
    return status;
  return NewDrain{drain.name(), *std::move(hosts), std::move(transaction)};
}

}  // namespace baton::control
