// Surveys the hosts that something has happened to, then starts what their links and the limits allow.
#include "control/drain/drainer.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <queue>
#include <ranges>

#include "control/bandwidth/allocator.h"
#include "control/condition/condition.h"
#include "control/drain/host_order.h"
#include "control/hosts/unrecorded.h"
#include "control/migrations/default_deadline.h"
#include "control/migrations/schedule.h"
#include "control/migrations/vm_policy.h"
#include "control/state/keys.h"
#include "control/status/drain_rules.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

constexpr Duration kTick = 250ms;
constexpr Duration kLookAtMirrorEvery = 2ms;
constexpr size_t kStartsInOneTurn = 1024;
// Planning visits every host of a drain, so a larger drain is planned less often.
constexpr Duration kRestForEachHost = 5us;
// Drains that the planner holds back are visited by every plan. A visit takes about a twentieth of this.
constexpr Duration kRestForEachFurtherDrain = 100us;
// Weights are worked out for all drains together. Among more than this, a new one with no cap waits for the tick.
constexpr size_t kMostDrainsWeighedAtOnce = 16;
// A survey also orders the host's queue by the newest load times. In a larger drain that waits for a VM of its to move.
constexpr size_t kMostHostsSurveyedAtEachReport = 500;
constexpr double kLeastWeight = 0.05;
// Scales the weights of a drain while one with a higher priority runs.
constexpr double kOutranked = 0.25;
// A source that has this much more than a whole number of mean shares left gets another attempt.
constexpr double kPartOfAShare = 0.3;
// Past its time limit, a drain waits this long at most for its cancelled migrations, so that its report is final.
constexpr Duration kTimeToCancel = 3s;

// A limit of 0 is none.
bool below(size_t count, uint32_t limit) {
  return limit == 0 || count < limit;
}

// A cell may have no part of its zone's limit.
bool has_place(const Drain& drain, size_t running) {
  const uint32_t parallel = drain.stored().limits().parallel();
  return drain.stored().zone().limit() > 0 ? running < parallel : below(running, parallel);
}

// One that is out of time goes on to its end even if it is paused, and starts nothing.
bool is_running(const Drain& drain) {
  return drain.stored().state() == v1::Drain::RUNNING || drain.record.out_of_time();
}

std::pair<bool, int32_t> rank_of(const Drain& drain) {
  return {drain.stored().overrides().emergency(), drain.stored().priority()};
}

int32_t urgency_in(const Drain& drain, const Vm& vm) {
  return urgency_of(vm.record.policy().priority(), drain.stored().overrides());
}

// A VM is no longer its source's a moment before its migration is recorded as complete. Until then it still counts.
size_t count_landing(const Fleet& fleet, const Host& host, const Drain& drain) {
  return std::ranges::count_if(fleet.migrations_of_host(host.name), [&](const std::string& name) {
    const v1::Migration& migration = fleet.migration(name)->stored();
    if (migration.state() != v1::Migration::RUNNING || migration.drain() != drain.name) return false;
    const Vm* vm = fleet.vm(migration.vm());
    return migration.source() == host.name && vm && vm->owner != &host;
  });
}

// It may even have landed before the mirror has heard of its migration.
size_t count_landed_unheard(const Fleet& fleet, const Host& host, const Planner& planner) {
  return std::ranges::count_if(planner.starting_from(host), [&](const std::string& name) {
    const Vm* vm = fleet.vm(name);
    return vm && vm->owner != &host && !vm->record.migration().empty() && !fleet.migration(vm->record.migration());
  });
}

// Toward the drain's limits. One that the mirror lacks is only just being started.
bool counts_as_running(const Migration* migration, const Drain& drain) {
  if (!migration) return true;
  return migration->stored().drain() == drain.name && migration->stored().state() == v1::Migration::RUNNING;
}

// Negative until then.
Duration time_past_limit(const Drain& drain, const ClusterClock& clock) {
  return clock.since(drain.record.created().cluster_ms()) - from_ms(drain.stored().limits().time_limit_ms());
}

// It is on its way there, or may come back.
bool may_arrive(const Vm& vm, const Host& host) {
  return vm.record.attempt().destination() == host.name || vm.record.fallback() == host.name ||
         migration::restart_destination(vm.record) == host.name;
}

bool must_end_now(const Drain& drain, const Context& context) {
  if (!drain.record.out_of_time() || context.fleet.cordons_with_joined_hosts().contains(drain.name)) return false;
  bool has_arrivals = false;
  for (const std::string& name : drain.hosts) {
    const Host& host = context.fleet.hosts().at(name);
    for (const Vm* vm : host.vms) {
      // Its report could not account for that one, which comes with no migration.
      if (migration::restart_destination(vm->record) == name && !migration::is_asked_to_shut_down(vm->record))
        return false;
      has_arrivals |= may_arrive(*vm, host);
    }
  }
  const auto is_unfinished = [&](const std::string& name) {
    return context.fleet.unfinished_migrations().contains(name);
  };
  return time_past_limit(drain, context.clock) >= kTimeToCancel ||
         (!has_arrivals && std::ranges::none_of(context.fleet.migrations_of_drain(drain.name), is_unfinished));
}

constexpr Revision kNotYetWritten = std::numeric_limits<Revision>::max();

struct OpenAttempt {
  Revision revision = 0;
  Bytes size;

  auto operator<=>(const OpenAttempt&) const = default;
};

std::vector<Bytes> sizes_newest_first(std::vector<OpenAttempt> open) {
  std::ranges::sort(open, std::greater{});
  std::vector<Bytes> sizes(open.size());
  std::ranges::transform(open, sizes.begin(), &OpenAttempt::size);
  return sizes;
}

}  // namespace

Drainer::Drainer(Context& context, Helpers helpers)
    : context_(context),
      helpers_(std::move(helpers)),
      plan_(context.timers, [this] { plan(); }),
      tick_(context.timers, [this] { tick(); }) {
  context.fleet.add_listener(*this);
}

void Drainer::on_planner_changed() {
  for (const auto& name : context_.fleet.unfinished_drains()) on_drain(*context_.fleet.drain(name));
}

void Drainer::end_job(const std::string& name) {
  const auto job = jobs_.extract(name);
  if (!job) return;
  due_.erase(name);
  helpers_.planner.stop_keeping_places(name);
  for (const auto& [host, source] : job.mapped().sources) jobs_by_host_.set(host, name, false);
}

void Drainer::on_drain(const Drain& drain) {
  end_job(drain.name);
  if (!helpers_.membership.planning()) return;
  plan_soon();
  // A paused drain's cap still has to be divided among the migrations that are under way.
  if (is_over(drain.stored())) return;
  Job& job = jobs_[drain.name];
  for (const auto& host : drain.hosts) {
    job.sources[host].host = &context_.fleet.hosts().at(host);
    jobs_by_host_.set(host, drain.name, true);
  }
  if (drain.stored().hosts_undrained() > 0) {
    for (const auto& name : context_.fleet.migrations_of_drain(drain.name))
      note_if_dropped(*context_.fleet.migration(name));
  }
  plan_soon(drain.name);
  weights_due_ |= jobs_.size() <= kMostDrainsWeighedAtOnce || context_.fleet.drain_cap(drain).known();
  tick_.ring_within(kTick);
}

void Drainer::on_migration(const Migration& migration) {
  if (const Host* source = context_.fleet.host(migration.stored().source())) reconsider(*source);
  note_if_dropped(migration);
  // It may have freed a place under the fleet's limit.
  if (!due_.empty()) plan_soon();
}

void Drainer::note_if_dropped(const Migration& migration) {
  const auto job = jobs_.find(migration.stored().drain());
  if (job == jobs_.end() || job->second.sources.contains(migration.stored().source())) return;
  Names& dropped = job->second.dropped;
  migration.stored().state() == v1::Migration::RUNNING ? void(dropped.insert(migration.name))
                                                       : void(dropped.erase(migration.name));
  plan_soon(job->first);
}

void Drainer::reconsider(const Host& host) {
  for (const auto& name : jobs_by_host_[host.name]) {
    jobs_.at(name).sources.at(host.name).stale = true;
    plan_soon(name);
  }
}

void Drainer::on_backlog(const Host& host) {
  for (const auto& name : jobs_by_host_[host.name]) {
    Job& job = jobs_.at(name);
    Source& source = job.sources.at(host.name);
    source.stale |= job.sources.size() <= kMostHostsSurveyedAtEachReport;
    if (!source.stale) read_backlog(source);
    plan_soon(name);
  }
}

void Drainer::plan_soon() {
  plan_.ring_by(next_plan_);
}

void Drainer::plan_soon(const std::string& drain) {
  make_due(drain);
  plan_soon();
}

// A drain stores a migration only as it starts it. So until it has been planned, it stands in the line itself.
void Drainer::make_due(const std::string& drain) {
  const Job& job = jobs_.at(drain);
  if (due_.insert(drain).second && job.places_wanted > 0)
    helpers_.planner.keep_places(drain, job.urgency, job.places_wanted);
}

void Drainer::tick() {
  if (jobs_.empty()) return;
  tick_.ring_within(kTick);
  for (auto& [name, job] : jobs_) {
    for (auto& [host, source] : job.sources) source.stale |= source.waiting;
    make_due(name);
  }
  weights_due_ = true;
  plan_soon();
}

// The running ones first, and of those the highest priority. It ends the jobs of those that were erased.
std::vector<const Drain*> Drainer::in_order(const Names& names) {
  std::vector<const Drain*> drains;
  for (const std::string& name : names) {
    const Drain* drain = context_.fleet.drain(name);
    drain ? drains.push_back(drain) : end_job(name);
  }
  std::ranges::stable_sort(drains, std::greater{}, [this](const Drain* drain) {
    return std::tuple{is_running(*drain), rank_of(*drain), jobs_.at(drain->name).urgency};
  });
  return drains;
}

void Drainer::publish() {
  const auto names = jobs_ | std::views::keys;
  const std::vector<const Drain*> drains = in_order({names.begin(), names.end()});
  publish_demand();
  publish_weights(drains);
  publish_bytes_left();
}

void Drainer::plan() {
  const std::vector<const Drain*> drains = in_order(std::exchange(due_, {}));
  next_plan_ = context_.now();
  for (const Drain* drain : drains) {
    Job& job = jobs_.at(drain->name);
    helpers_.planner.stop_keeping_places(drain->name);
    next_plan_ += kRestForEachHost * job.sources.size();
    if (drain != drains.front()) next_plan_ += kRestForEachFurtherDrain;
    for (auto& [host, source] : job.sources) {
      if (source.stale) survey(source, *drain);
    }
    job.has_earlier_vms = std::ranges::any_of(
        job.sources, [](const auto& entry) { return entry.second.has_earlier_vms && entry.second.host->up(); });
  }
  if (jobs_.empty()) publish_demand();
  if (std::exchange(weights_due_, false)) publish();
  for (const Drain* drain : drains) {
    end_if_out_of_time(jobs_.at(drain->name), *drain);
    if (!is_running(*drain)) continue;
    // Until the watch has brought its cordon, every placement would be refused, and skew those that follow.
    if (context_.fleet.caught_up() < drain->revision) {
      note_places_wanted(jobs_.at(drain->name), *drain, SIZE_MAX);
      make_due(drain->name);
      plan_.ring_within(kLookAtMirrorEvery);
      continue;
    }
    start_migrations(jobs_.at(drain->name), *drain);
    finish_if_done(jobs_.at(drain->name), *drain);
  }
}

void Drainer::survey(Source& source, const Drain& drain) {
  const Host& host = *source.host;
  source = {.host = &host, .stale = false};
  source.running =
      count_landing(context_.fleet, host, drain) + count_landed_unheard(context_.fleet, host, helpers_.planner);
  std::vector<OpenAttempt> open;
  std::set<Likeness> scouted;
  for (const Vm* vm : host.vms) {
    const cluster::VmRecord& record = vm->record;
    // It would have to leave again.
    if (may_arrive(*vm, host)) ++source.remaining;
    // A deleted one runs on until its host has ended it, and then has no owner.
    if (vm->owner == &host && record.deleting()) ++source.remaining;
    if (vm->owner != &host || record.deleting()) continue;
    const bool starting = record.migration().empty() && helpers_.planner.is_writing(vm->name);
    if (!starting && record.migration().empty()) {
      if (is_running(drain)) survey_idle_vm(source, *vm, drain);
      continue;
    }
    ++source.remaining;
    source.running += counts_as_running(context_.fleet.migration(record.migration()), drain);
    scouted.insert(vm->likeness);
    // One that is in doubt has nothing left to send, and lasts for as long as its destination is away.
    const bool sends = record.has_attempt() && record.attempt().state() != cluster::Attempt::ASKED;
    source.sending |= starting || sends;
    if (!starting && !sends) continue;
    open.push_back({starting ? kNotYetWritten : vm->revision, vm->size});
    if (!source.has_earlier_vms)
      source.has_earlier_vms = !standing_of(*vm, drain, context_, helpers_.placement).goes_last;
  }
  order_departures(source.queue, std::move(scouted), helpers_.reports);
  source.open = sizes_newest_first(std::move(open));
  read_backlog(source);
}

void Drainer::read_backlog(Source& source) {
  const Host& host = *source.host;
  const Reports::OfHost& report = helpers_.reports.of_host(host.name);
  const uint64_t ended_since_report = host.attempts_ended - report.attempts_ended;
  source.pipeline = Pipeline(report.backlog, source.open, ended_since_report);
  helpers_.placement.set_unsent(host, source.pipeline.unsent_bytes());
}

void Drainer::survey_idle_vm(Source& source, const Vm& vm, const Drain& drain) {
  const Standing standing = standing_of(vm, drain, context_, helpers_.placement);
  if (standing.blocked_by) {
    source.waiting |= is_for_lack_of_a_host(*standing.blocked_by);
    source.remaining += awaits_room(drain, standing);
    return;
  }
  ++source.remaining;
  source.queued_bytes += vm.size;
  source.demand.add(Need::to_migrate(vm));
  // The moves that make room for it count as one migration toward the drain's limits.
  const Host* clearing = helpers_.planner.host_cleared_for(vm.name);
  if (clearing) source.clearing.insert(clearing->name);
  source.running += clearing != nullptr;
  const bool resting = clearing || !can_leave_its_host(vm) || standing.retry_at > context_.clock.now_ms() ||
                       wait_for_schedule(vm, drain, standing, context_) > 0s ||
                       (standing.goes_last && jobs_.at(drain.name).has_earlier_vms);
  source.waiting |= resting;
  source.has_earlier_vms |= !resting && !standing.goes_last;
  if (!resting) source.queue.push_back(&vm);
}

void Drainer::publish_demand() {
  Demand& waiting = helpers_.placement.waiting() = {};
  for (const auto& [name, job] : jobs_) {
    for (const auto& [host, source] : job.sources) waiting.add(source.demand);
  }
}

void Drainer::publish_bytes_left() {
  std::vector<std::pair<const Host*, Bytes>> sources;
  for (const auto& [name, job] : jobs_) {
    for (const auto& [host, source] : job.sources) sources.emplace_back(source.host, source.bytes_left());
  }
  helpers_.placement.set_bytes_left(sources);
}

// `drains` has the highest priority first. A host that is in several gets the weight of the first, and the lowest cap.
void Drainer::publish_weights(const std::vector<const Drain*>& drains) {
  Weights weights;
  for (const Drain* drain : drains) {
    add_weights(*drain, rank_of(*drain) < rank_of(*drains.front()) ? kOutranked : 1, weights);
  }
  for (const auto& [host, weight] : weights) helpers_.set_weight(weight);
}

void Drainer::add_weights(const Drain& drain, double scale, Weights& weights) const {
  const Job& job = jobs_.at(drain.name);
  Bytes most{1};
  for (const auto& [host, source] : job.sources) most = std::max(most, source.bytes_left());
  const auto weight_of = [&](const Source& source) {
    return std::max(scale * source.bytes_left().real() / most.real(), kLeastWeight);
  };
  std::vector<RateClaim> claims;
  const auto add_claim = [&](const std::string& host, double weight) {
    const cluster::Traffic& traffic = helpers_.reports.of_host(host).traffic;
    claims.push_back({weight_under_a_cap(weight, traffic), demand_of(traffic)});
  };
  for (const auto& [host, source] : job.sources) {
    if (source.sending) add_claim(host, weight_of(source));
  }
  const Rate cap = payload_of(context_.fleet.drain_cap(drain));
  // The moves that make room are under the cap too.
  Names clearing;
  for (const auto& [host, source] : job.sources) {
    if (cap.known()) clearing.insert(source.clearing.begin(), source.clearing.end());
  }
  for (const std::string& host : clearing) add_claim(host, 1);
  const std::vector<Rate> caps = divide(cap, claims);
  // A host should have its weight before its first attempt, unless most hosts will not be sending for a long time.
  const bool ahead = job.sources.size() <= context_.options.fleet_limit || cap.known();
  const Rate to_start_with{cap.bytes_per_s / static_cast<double>(job.sources.size() + clearing.size())};
  // A controller that does not hear the planner gives each of its hosts an equal part.
  const bool may_differ = helpers_.membership.is_heard_by_all();
  const auto give = [&](const std::string& host, double share, Rate part) {
    const auto [entry, added] = weights.try_emplace(host);
    cluster::Gossip::Weight& weight = entry->second;
    weight.set_host(host);
    weight.set_as_of(std::max(weight.as_of(), drain.revision));
    if (added) weight.set_weight(static_cast<float>(share));
    weight.set_cap_bytes_per_s(lower(part, Rate::of(Bytes{weight.cap_bytes_per_s()}, 1s)).in(1s).count());
  };
  auto next_cap = caps.begin();
  for (const auto& [host, source] : job.sources) {
    const Rate part = source.sending && may_differ ? *next_cap++ : to_start_with;
    if (source.sending || (ahead && source.remaining > 0)) give(host, weight_of(source), part);
  }
  for (const std::string& host : clearing) give(host, 1, may_differ ? *next_cap++ : to_start_with);
}

// Next is the host whose next VM has the highest priority, and of those the one with the most bytes left for each
// migration that it would then have.
bool Drainer::Source::goes_after(const Source& other) const {
  const auto priority = [](const Source& source) { return source.queue.back()->record.policy().priority(); };
  if (priority(*this) != priority(other)) return priority(*this) < priority(other);
  const Bytes ours = bytes_left() / (running + 1);
  const Bytes theirs = other.bytes_left() / (other.running + 1);
  return ours != theirs ? ours < theirs : host->name > other.host->name;
}

// The others wait until these have no VM left to place. It is empty if none need wait.
const Names& Drainer::hosts_that_go_first(Job& job) {
  const auto has_vms_to_place = [&](const std::string& name) {
    const Source& source = job.sources.at(name);
    return source.host->up() && (!source.queue.empty() || source.stale);
  };
  if (job.first && (job.first->empty() || std::ranges::any_of(*job.first, has_vms_to_place))) return *job.first;
  Names hosts;
  for (const auto& [name, source] : job.sources) {
    if (has_vms_to_place(name)) hosts.insert(hosts.end(), name);
  }
  return job.first.emplace(hosts_to_empty_first(hosts, context_.fleet, helpers_.placement));
}

void Drainer::start_migrations(Job& job, const Drain& drain) {
  const Names& first = hosts_that_go_first(job);
  const v1::DrainLimits& limits = drain.stored().limits();
  const auto goes_later = [](const Source* left, const Source* right) { return left->goes_after(*right); };
  std::priority_queue<Source*, std::vector<Source*>, decltype(goes_later)> turns(goes_later);
  size_t running = job.dropped.size();
  std::map<std::string, size_t> running_in_rack;
  for (const std::string& name : job.dropped) {
    if (const Migration* migration = context_.fleet.migration(name))
      ++running_in_rack[context_.fleet.hosts().at(migration->stored().source()).spec().rack()];
  }
  Bytes all_left;
  size_t senders = 0;
  for (auto& [name, source] : job.sources) {
    running += source.running;
    all_left += source.bytes_left();
    senders += !source.bytes_left().none();
    if (limits.per_rack() > 0) running_in_rack[source.host->spec().rack()] += source.running;
    // A stale source was changed by a drain with a higher priority, just now.
    if (source.queue.empty() || source.stale) continue;
    if (!first.empty() && !first.contains(name)) continue;
    turns.push(&source);
  }

  const Bytes mean_left = all_left / std::max<size_t>(senders, 1);
  const auto awaits_place = [&] {
    return !turns.empty() && !helpers_.planner.has_place_for_drain(urgency_in(drain, *turns.top()->queue.back()));
  };
  for (size_t tried = 0; !turns.empty() && has_place(drain, running) && helpers_.planner.may_start();) {
    if (awaits_place()) break;
    if (tried == kStartsInOneTurn) return plan_soon(drain.name);
    Source& source = *turns.top();
    turns.pop();
    if (source.host->up() && helpers_.reports.awaits_clock_of(*source.host)) continue;
    size_t& in_rack = running_in_rack[source.host->spec().rack()];
    if (!below(source.running, limits.per_host()) || !below(in_rack, limits.per_rack())) continue;
    if (!limits.at_once() && source.host->up() && !is_called_for(source, drain, mean_left)) continue;
    ++tried;
    if (start_next(source, drain)) {
      ++running;
      ++in_rack;
    }
    if (!source.queue.empty()) turns.push(&source);
  }
  // Unless that limit holds it back, it will want about as many places as it frees.
  note_places_wanted(job, drain, awaits_place() ? SIZE_MAX : running + 1);
  // The end of any migration or write may let this one go on.
  if (awaits_place() || (!turns.empty() && !helpers_.planner.may_start())) make_due(drain.name);
}

void Drainer::note_places_wanted(Job& job, const Drain& drain, size_t most) {
  job.urgency = INT32_MIN;
  job.places_wanted = 0;
  for (const auto& [name, source] : job.sources) {
    if (source.queue.empty()) continue;
    job.urgency = std::max(job.urgency, urgency_in(drain, *source.queue.back()));
    job.places_wanted = std::min(job.places_wanted + source.queue.size(), most);
  }
}

// A destination that is chosen later is chosen better, so an attempt is opened only when one of its two ends is about
// to need it. Where destinations are the bottleneck every attempt gets a like share, so a busy source needs several.
bool Drainer::is_called_for(const Source& source, const Drain& drain, Bytes mean_left) const {
  const Vm& vm = *source.queue.back();
  // It sends nothing.
  if (standing_of(vm, drain, context_, helpers_.placement).method == v1::METHOD_RESTART) return true;
  const Pipeline& pipeline = source.pipeline;
  if (!pipeline.has_room_for(vm.size, first_deadline(drain.stored().settings(), vm, context_.fleet))) return false;
  const double shares = source.bytes_left().real() / std::max(mean_left.real(), 1.0);
  if (pipeline.is_running_dry() || shares > static_cast<double>(pipeline.unsent_attempts()) + kPartOfAShare)
    return true;
  const Host* host = helpers_.placement.choose(Wish::to_migrate(vm, context_.fleet)).host;
  return !host || helpers_.placement.is_running_dry(*host, pipeline.lead());
}

bool Drainer::start_next(Source& source, const Drain& drain) {
  const Vm& vm = *source.queue.back();
  source.queue.pop_back();
  const Standing standing = standing_of(vm, drain, context_, helpers_.placement);
  // Its window may have closed while it was queued.
  if (standing.blocked_by || wait_for_schedule(vm, drain, standing, context_) > 0s ||
      !helpers_.planner.start(vm, drain, standing.method)) {
    source.waiting = true;
    const Host* clearing = helpers_.planner.host_cleared_for(vm.name);
    if (!clearing) return false;
    ++source.running;
    source.clearing.insert(clearing->name);
    weights_due_ = true;
    plan_soon();
    return true;
  }
  ++source.running;
  source.sending = true;
  source.queued_bytes -= vm.size;
  source.open.insert(source.open.begin(), vm.size);
  source.pipeline.add(vm.size);
  helpers_.placement.set_unsent(*source.host, source.pipeline.unsent_bytes());
  const Need need = Need::to_migrate(vm);
  source.demand.remove(need);
  helpers_.placement.waiting().remove(need);
  for (const auto& name : jobs_by_host_[source.host->name]) {
    if (name == drain.name) continue;
    jobs_.at(name).sources.at(source.host->name).stale = true;
    make_due(name);
  }
  return true;
}

// From that write on, the drain's migrations are cancelled and its other VMs are blocked, so it soon ends.
void Drainer::end_if_out_of_time(Job& job, const Drain& drain) {
  const uint64_t limit_ms = drain.stored().limits().time_limit_ms();
  if (limit_ms == 0 || job.finishing || drain.record.out_of_time()) return;
  if (time_past_limit(drain, context_.clock) < 0s) return;
  job.finishing = true;
  cluster::DrainRecord record = drain.record;
  record.set_out_of_time(true);
  store::Transaction transaction{.conditions = {helpers_.membership.term()}};
  swap_in(transaction, keys::kDrain + drain.name, drain.revision, record);
  context_.commit(std::move(transaction), [this, name = drain.name](const store::Outcome&) {
    if (const auto job = jobs_.find(name); job != jobs_.end()) job->second.finishing = false;
  });
}

bool Drainer::has_nothing_to_wait_for(Job& job, const Drain& drain) {
  const Fleet& fleet = context_.fleet;
  const auto busy = [](const auto& entry) { return entry.second.remaining > 0 || entry.second.stale; };
  if (std::ranges::any_of(job.sources, busy)) return false;
  if (fleet.cordons_with_joined_hosts().contains(drain.name)) return false;
  // After a restore, a host may hold VMs that no record names. Its list is written before it is accounted for.
  // So may one whose fence is about to let in an agent that was refused.
  const Names with_refused_vms = helpers_.reports.hosts_with_refused_vms();
  for (const auto& [host, source] : job.sources) {
    if (fleet.unaccounted_hosts().contains(host)) return false;
    if (source.host->record.fenced() && with_refused_vms.contains(host)) return false;
    for (const cluster::Copy& copy : unrecorded_on(*source.host, context_)) {
      if (awaits_owner(*source.host, copy, context_)) return false;
    }
  }
  // A VM may have been given to one of its hosts just before the drain began. That calls for no survey by itself.
  if (fleet.caught_up() < drain.revision) return false;
  for (auto& [host, source] : job.sources) survey(source, drain);
  if (std::ranges::any_of(job.sources, busy)) {
    plan_soon(drain.name);
    return false;
  }
  // A VM that has left is no longer its old host's, a moment before its migration is recorded as complete.
  for (const std::string& host : drain.hosts) {
    for (const std::string& name : fleet.migrations_of_host(host)) {
      const Migration& migration = *fleet.migration(name);
      if (migration.stored().source() == host && !is_finished(migration.stored()) && !migration.record.released_vm())
        return false;
    }
  }
  return true;
}

void Drainer::finish_if_done(Job& job, const Drain& drain) {
  if (job.finishing) return;
  const bool done = has_nothing_to_wait_for(job, drain);
  if (!done && !must_end_now(drain, context_)) return;
  job.finishing = true;
  store::Transaction transaction{.conditions = {helpers_.membership.term()}};
  const cluster::DrainRecord record = done ? helpers_.views.completed(drain) : helpers_.views.cut_short(drain);
  swap_in(transaction, keys::kDrain + drain.name, drain.revision, record);
  const std::string summary =
      fmt::format("{} moved, {} blocked", record.drain().vms_moved(), record.drain().vms_blocked());
  const char* event = record.drain().state() == v1::Drain::FINISHED ? "drain_finished" : "drain_incomplete";
  context_.commit(std::move(transaction), [this, name = drain.name, event, summary](const store::Outcome& outcome) {
    if (committed(outcome)) context_.observer.on_note(event, name, summary);
    if (const auto job = jobs_.find(name); job != jobs_.end()) job->second.finishing = false;
  });
}

}  // namespace baton::control
