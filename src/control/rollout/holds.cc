// A hold comes back as a step of its rollout, or as a bare cordon if the store has lost the rollout too.
#include "control/rollout/holds.h"

#include "control/drain/cordons.h"
#include "control/drain/start.h"
#include "control/placement/booking.h"
#include "control/rollout/steps.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

using v1::RolloutHost;

// In bytes. An honest host's takes less, even with the longest names.
constexpr size_t kLargestHold = 512;

// A hold is not signed, since it can keep only its own host out of service.
std::optional<cluster::RolloutHold> hold_from_before_restore(const cluster::Hello& hello, const Context& context) {
  const std::string& bytes = hello.seen().rollout_hold();
  if (hello.seen().generation() == context.store.position().generation()) return std::nullopt;
  cluster::RolloutHold hold;
  if (bytes.size() > kLargestHold || !hold.ParseFromString(bytes)) return std::nullopt;
  if (!is_valid_name(hold.rollout()) || !is_valid_name(hold.cordon())) return std::nullopt;
  hold.set_lease_ms(std::min<uint64_t>(hold.lease_ms(), to_ms(kLongestLease)));
  return hold;
}

// A report of failure ends the lease, and keeps the worker's name.
RolloutHost::State state_in(const cluster::RolloutHold& hold) {
  if (!hold.lease().empty()) return RolloutHost::READY;
  return hold.worker().empty() ? RolloutHost::EMPTYING : RolloutHost::FAILED;
}

Caller owner_of(const cluster::RolloutHold& hold) {
  return Caller{kRolloutOwner + hold.rollout()};
}

// The lease counts as just renewed, since its last renewal is lost too.
std::optional<store::Transaction> plan_step(const Rollout& rollout, const Host& host, const cluster::RolloutHold& hold,
                                            const Context& context) {
  store::Transaction transaction;
  cluster::RolloutStepRecord step;
  step.set_drain(rollout.step(host.name).record.drain());
  if (!has_cordon(host, step.drain())) {
    absl::StatusOr<NewDrain> drain = plan_drain_of(rollout, host.name, context);
    if (!drain.ok()) return std::nullopt;
    transaction = std::move(drain->transaction);
    step.set_drain(drain->name);
  }
  // It got that one while the store did not know it yet.
  if (const Cordon* bare = bare_hold_on(host); bare && bare->name == hold.cordon()) {
    transaction.erases.push_back({keys::kCordon + bare->name});
  }
  step.set_state(state_in(hold));
  if (step.state() == RolloutHost::FAILED) {
    step.set_reason("it was reported as failed before the store was restored");
    step.set_round(rollout.record.round());
  }
  step.set_retries(hold.retries());
  step.set_worker(hold.worker());
  step.set_lease(hold.lease());
  step.set_lease_ms(hold.lease_ms());
  if (!hold.lease().empty()) step.set_work(hold.work());
  if (!hold.lease().empty()) step.set_renewed_at(context.clock.now_ms());
  put_step(transaction, rollout, host.name, step);
  transaction.conditions.push_back(unchanged(rollout));
  return transaction;
}

// The store may not know the host either.
store::Transaction plan_cordon(const std::string& host, const cluster::RolloutHold& hold, const Context& context) {
  cluster::CordonRecord record;
  *record.mutable_cordon() = new_cordon(
      hold.cordon(), owner_of(hold),
      "it was out for a rollout when the store was restored; lift this once its maintenance has ended", context);
  record.add_hosts(host);
  store::Transaction transaction;
  swap_in(transaction, keys::kCordon + hold.cordon(), 0, record);
  stop_bookings(transaction, host);
  return transaction;
}

// Nothing if the store is not behind the host.
std::optional<store::Transaction> plan_hold(const std::string& name, const cluster::RolloutHold& hold,
                                            const Context& context) {
  const Fleet& fleet = context.fleet;
  const Host* host = fleet.host(name);
  const Rollout* rollout = fleet.rollout(hold.rollout());
  if (host && rollout && rollout->record.started_at() == hold.started_at()) {
    const cluster::RolloutStepRecord& step = rollout->step(name).record;
    // No worker is given a host after its report, unless it is tried again.
    if (step.state() == RolloutHost::DONE || hold.retries() < step.retries()) return {};
    if (step.state() == RolloutHost::FAILED && hold.retries() == step.retries()) return {};
    const bool is_cordoned = has_cordon(*host, step.drain());
    if (state_in(hold) == RolloutHost::EMPTYING && (is_cordoned || rollout->is_over())) return {};
    const bool has_lease = hold.lease() == step.lease() && hold.work() <= step.work();
    if (state_in(hold) == RolloutHost::READY && is_cordoned && has_lease) return {};
    if (auto transaction = plan_step(*rollout, *host, hold, context)) return transaction;
  }
  if (fleet.cordon(hold.cordon())) return {};
  return plan_cordon(name, hold, context);
}

bool may_be_at_work(const Rollout& rollout, const Host& host) {
  return !rollout.is_over() || !rollout.step(host.name).record.lease().empty();
}

// A host keeps one hold, and may still have the cordons of rollouts in which it failed. Only one can be at work on it.
const Rollout* holder_of(const Host& host, const Fleet& fleet) {
  const Rollout* latest = nullptr;
  for (const auto& [name, rollout] : fleet.rollouts()) {
    const cluster::RolloutStepRecord& step = rollout.step(host.name).record;
    // It has the hold from when it is empty, since a worker may then take it while it hears nothing.
    if (!has_cordon(host, step.drain()) || (step.lease().empty() && host.owned > 0)) continue;
    if (may_be_at_work(rollout, host)) return &rollout;
    if (!latest || rollout.record.started_at() > latest->record.started_at()) latest = &rollout;
  }
  return latest;
}

}  // namespace

std::string rollout_hold_of(const Host& host, const Fleet& fleet) {
  if (!host.cordoned()) return "";
  // A bare cordon must outlast the next restore too.
  const Cordon* bare = bare_hold_on(host);
  const Rollout* rollout = holder_of(host, fleet);
  if (rollout && (!bare || may_be_at_work(*rollout, host))) {
    const cluster::RolloutStepRecord& step = rollout->step(host.name).record;
    cluster::RolloutHold hold;
    hold.set_rollout(rollout->name);
    hold.set_started_at(rollout->record.started_at());
    hold.set_cordon(step.drain());
    hold.set_worker(step.state() == RolloutHost::FAILED && step.worker().empty() ? "operator" : step.worker());
    hold.set_lease(step.lease());
    hold.set_lease_ms(step.lease_ms());
    hold.set_work(step.work());
    hold.set_retries(step.retries());
    return hold.SerializeAsString();
  }
  if (!bare) return "";
  cluster::RolloutHold hold;
  hold.set_rollout(bare->stored().owner().substr(kRolloutOwner.size()));
  hold.set_cordon(bare->name);
  return hold.SerializeAsString();
}

const Cordon* bare_hold_on(const Host& host) {
  for (const Cordon* cordon : host.cordons) {
    if (cordon->stored().owner().starts_with(kRolloutOwner) && cordon->stored().drain().empty()) return cordon;
  }
  return nullptr;
}

bool LostHolds::restore_from(const cluster::Hello& hello) {
  const std::string& host = hello.spec().name();
  const std::optional<cluster::RolloutHold> hold = hold_from_before_restore(hello, context_);
  if (!hold) return false;
  std::optional<store::Transaction> transaction = plan_hold(host, *hold, context_);
  if (!transaction) return false;
  if (!context_.clock.is_set() || !writing_.insert(host).second) return true;
  context_.commit(*std::move(transaction), [this, host, rollout = hold->rollout()](const store::Outcome& outcome) {
    writing_.erase(host);
    if (committed(outcome)) context_.observer.on_note("hold_restored", host, "it was out for rollout " + rollout);
  });
  return true;
}

}  // namespace baton::control
