// Keeps each host's backlog, and a bounded timeline for each migration.
#include "control/hosts/reports.h"

namespace baton::control {
namespace {

constexpr int kMostSamples = 240;
constexpr int kMostEvents = 400;
constexpr size_t kMostPastMigrations = 2000;
constexpr size_t kMostLikenesses = 10'000;
// A refused agent asks again twice a second.
constexpr Duration kRefusalLasts = 5s;
// Several heartbeats, in the largest fleet.
constexpr Duration kWarningLasts = 15s;
// Longer than the planner rests between two counts of the largest drain.
constexpr Duration kForecastLasts = 15s;
// Nobody says when what it found is mended. This outlasts the longest dry run, and the longest wait between attempts.
constexpr Duration kInspectionLasts = 6s;

template <typename Report>
const Report& or_empty(const std::unordered_map<std::string, Report>& reports, const std::string& name) {
  static const Report kEmpty{};
  const auto report = reports.find(name);
  return report == reports.end() ? kEmpty : report->second;
}

// Drops every other sample, so that a long migration keeps its whole shape.
void thin(google::protobuf::RepeatedPtrField<v1::Migration::Sample>& samples) {
  const int kept = (samples.size() + 1) / 2;
  for (int i = 1; i < kept; ++i) samples.SwapElements(i, 2 * i);
  samples.DeleteSubrange(kept, samples.size() - kept);
}

}  // namespace

bool may_report_on(const Host& host, const Vm& vm) {
  return vm.owner == &host || vm.record.attempt().destination() == host.name;
}

Reports::Reports(Context& context) : context_(context), expiry_alarm_(context.timers, [this] { expire_reports(); }) {
  context.fleet.add_listener(*this);
}

bool Reports::on_heartbeat(const Host& host, const cluster::HostHeartbeat& heartbeat) {
  for (const auto& report : heartbeat.vms()) {
    const Vm* vm = context_.fleet.vm(report.vm());
    if (!vm || !may_report_on(host, *vm)) continue;
    if (!report.started_from().empty()) {
      // What an inspection has found stays, since a dry run may be about to read it.
      OfVm& known = vms_[vm->name];
      known.started_from = report.started_from();
      known.epoch = report.epoch();
      known.trouble.clear();
    }
    // A destination's is in its migration's failure.
    if (!report.trouble().empty() && vm->owner == &host) vms_[vm->name].trouble = report.trouble();
    on_claim_report(host, *vm, report);
    if (vm->owner == &host) {
      const bool had_warning = warnings_.erase(vm->name) > 0;
      const bool is_down = report.unresponsive() || report.halt().cause() != v1::Halt::NONE;
      if (!report.warning().empty()) {
        warnings_[vm->name] = {report.warning(), context_.now(), vm->record.epoch(), report.unresponsive(),
                               report.halt()};
      }
      if (is_down) expiry_alarm_.ring_within(kWarningLasts);
      if (had_warning || is_down) on_news(*vm);
    }
    const cluster::Attempt& attempt = vm->record.attempt();
    if (report.has_progress() && vm->owner == &host && vm->record.has_attempt() &&
        report.progress().attempt() == attempt.number()) {
      on_progress(attempt.migration(), report.progress());
      migrations_[attempt.migration()].path_rate = Rate::of(Bytes{report.path_bytes_per_s()}, 1s);
      if (report.longest_load_ms() > 0) on_load_time(*vm, from_ms(report.longest_load_ms()));
    }
  }

  for (SendRates* rates : {&present_rates_, &usual_rates_}) {
    heartbeat.has_traffic() ? rates->on_traffic(context_.now(), host.name, heartbeat.traffic())
                            : rates->on_rest(host.name);
  }
  OfHost& last = hosts_[host.name];
  const bool changed = last.backlog.SerializeAsString() != heartbeat.backlog().SerializeAsString();
  last = {heartbeat.backlog(), heartbeat.traffic(),   host.attempts_ended,
          context_.now(),      heartbeat.inventory(), std::move(last.clock)};
  if (last.backlog.bytes_per_s() > 0) last_rate_ = {static_cast<double>(last.backlog.bytes_per_s())};
  if (heartbeat.has_clock()) last.clock.hear(heartbeat.clock(), context_.clock);
  return changed;
}

void Reports::on_claim_report(const Host& host, const Vm& vm, const cluster::HostHeartbeat::VmReport& report) {
  // The owner's obstacle matters more than the destination's.
  if (vm.owner != &host && is_unclaimed_by_its_owner(vm)) return;
  if (report.has_claim_obstacle()) {
    claims_[vm.name] = {&host, host.record.run(), report.claim_obstacle(), context_.now()};
    expiry_alarm_.ring_within(kWarningLasts);
    on_news(vm);
  } else if (const ClaimReport* last = find(claims_, vm.name); last && last->host == &host) {
    claims_.erase(vm.name);
    on_news(vm);
  }
}

// Every heartbeat repeats an obstacle or a warning, but only one says that it has gone, and that one may never arrive
// here.
void Reports::expire_reports() {
  Names expired;
  const auto has_expired = [&](const auto& entry) {
    const Time until = entry.second.heard_at + kWarningLasts;
    const bool stands = context_.now() < until;
    stands ? expiry_alarm_.ring_by(until) : void(expired.insert(entry.first));
    return !stands;
  };
  std::erase_if(claims_, has_expired);
  std::erase_if(warnings_, has_expired);
  for (const std::string& name : expired) {
    if (const Vm* vm = context_.fleet.vm(name)) on_news(*vm);
  }
}

bool Reports::is_unclaimed_by_its_owner(const Vm& vm) const {
  return claim_obstacle(vm) && claims_.at(vm.name).host == vm.owner;
}

const cluster::ClaimObstacle* Reports::claim_obstacle(const Vm& vm) const {
  const ClaimReport* report = find(claims_, vm.name);
  const bool stands = report && report->host->up() && report->host->record.run() == report->run;
  return stands && may_report_on(*report->host, vm) ? &report->obstacle : nullptr;
}

bool Reports::blocks_a_claim(const std::string& host, uint64_t run) const {
  return std::ranges::any_of(claims_, [&](const auto& entry) {
    const cluster::HostRun& claimed_by = entry.second.obstacle.claimed_by();
    return claimed_by.host() == host && claimed_by.run() == run;
  });
}

bool Reports::awaits_clock_of(const Host& host) const {
  // A legacy peer of another make names no boot, and echoes no clock.
  return !host.record.machine().boot_id().empty() && !of_host(host.name).clock.read(host, context_.clock);
}

void Reports::on_agent_refused(const cluster::RefusedAgent& agent) {
  if (!context_.fleet.host(agent.host())) return;
  refusals_[agent.host()] = {agent, context_.time_open()};
  if (agent.holds_vms()) refusals_with_vms_[agent.host()] = {agent, context_.time_open()};
}

void Reports::on_planning_begun() {
  if (!only_planner_hears_traffic(context_)) return;
  present_rates_.forget();
  usual_rates_.forget();
}

void Reports::on_forecast(const v1::Drain& forecast) {
  const Drain* drain = context_.fleet.drain(forecast.name());
  if (drain && drain->stored().state() == v1::Drain::RUNNING) forecasts_[drain->name] = {forecast, context_.now()};
}

void Reports::add_planners_forecast(v1::Drain& view) const {
  const Forecast* forecast = find(forecasts_, view.name());
  if (!forecast || context_.now() > forecast->heard_at + kForecastLasts) return;
  view.MergeFrom(forecast->drain);
  if (view.has_seconds_left())
    view.set_seconds_left(std::max(view.seconds_left() - to_seconds(context_.now() - forecast->heard_at), 0.0));
}

Names Reports::hosts_with_refused_vms() const {
  Names hosts;
  for (const auto& [name, refusal] : refusals_with_vms_) {
    const bool stands = refusal.agent.run() == context_.fleet.host(name)->record.run();
    if (stands && context_.time_open() <= refusal.at + kRefusalLasts) hosts.insert(name);
  }
  return hosts;
}

const cluster::RefusedAgent* Reports::refused_agent(const std::string& host) const {
  const Refusal* refusal = find(refusals_, host);
  if (!refusal || context_.time_open() > refusal->at + kRefusalLasts) return nullptr;
  return refusal->agent.run() == context_.fleet.host(host)->record.run() ? &refusal->agent : nullptr;
}

size_t Reports::count_refused_agents() const {
  return std::ranges::count_if(refusals_, [this](const auto& entry) { return refused_agent(entry.first) != nullptr; });
}

void Reports::on_load_time(const Vm& vm, Duration time) {
  if (load_times_.size() == kMostLikenesses) load_times_.clear();
  Duration& longest = load_times_[vm.likeness];
  longest = std::max(time, scaled(longest, 0.99));
}

std::optional<Duration> Reports::load_time(const Vm& vm) const {
  const auto time = load_times_.find(vm.likeness);
  return time == load_times_.end() ? std::nullopt : std::optional{time->second};
}

void Reports::on_progress(const std::string& migration, const v1::Progress& progress) {
  OfMigration& report = migrations_[migration];
  if (progress.attempt() == report.progress.attempt() && progress.at_ms() < report.progress.at_ms()) return;
  report.progress = progress;
  report.heard_at = context_.now();
  if (progress.total_bytes() > 0) {
    const double left = Bytes{progress.left_bytes()}.real() / Bytes{progress.total_bytes()}.real();
    report.percent_done = std::clamp(100 * (1 - left), report.percent_done, 99.0);
  }

  auto& samples = *report.timeline.mutable_samples();
  if (samples.size() >= kMostSamples) thin(samples);
  auto& sample = *samples.Add();
  sample.set_at_ms(progress.at_ms());
  sample.set_left_bytes(progress.left_bytes());

  auto& events = *report.timeline.mutable_events();
  events.MergeFrom(progress.events());
  if (events.size() > kMostEvents) events.DeleteSubrange(0, events.size() - kMostEvents);
}

void Reports::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision /*revision*/) {
  if (!vm || before.owner() != vm->record.owner()) {
    claims_.erase(before.name());
    warnings_.erase(before.name());
  }
  if (!vm) return void(vms_.erase(before.name()));
  if (before.owner() != vm->record.owner() && vms_.contains(vm->name)) vms_[vm->name].trouble.clear();

  if (before.migration() == vm->record.migration() || !migrations_.contains(before.migration())) return;
  past_.push_back(before.migration());
  if (past_.size() <= kMostPastMigrations) return;
  migrations_.erase(past_.front());
  past_.pop_front();
}

const Reports::OfHost& Reports::of_host(const std::string& name) const {
  return or_empty(hosts_, name);
}

const Reports::OfVm& Reports::of_vm(const std::string& name) const {
  return or_empty(vms_, name);
}

const Reports::OfMigration& Reports::of_migration(const std::string& name) const {
  return or_empty(migrations_, name);
}

std::string Reports::warning_on(const Vm& vm) const {
  const Warning* warning = find(warnings_, vm.name);
  return warning && context_.now() < warning->heard_at + kWarningLasts ? warning->text : "";
}

bool Reports::is_unresponsive(const Vm& vm) const {
  const Warning* warning = find(warnings_, vm.name);
  return warning && warning->unresponsive && warning->epoch == vm.record.epoch() && !warning_on(vm).empty();
}

const v1::Halt* Reports::halt_of(const Vm& vm) const {
  const Warning* warning = find(warnings_, vm.name);
  if (!warning || warning->unresponsive || warning->halt.cause() == v1::Halt::NONE) return nullptr;
  return warning->epoch == vm.record.epoch() && !warning_on(vm).empty() ? &warning->halt : nullptr;
}

void Reports::on_inspection(const Vm& vm, v1::Failure defect, VfioTimes vfio_times) {
  OfVm& report = vms_[vm.name];
  report.vfio_times = vfio_times;
  report.defect = std::move(defect);
  report.inspected_epoch = vm.record.epoch();
  report.inspected_at = context_.now();
}

void Reports::on_storage_inspection(const std::string& host, v1::Failure trouble) {
  storage_troubles_.erase(host);
  storage_reached_at_.erase(host);
  if (trouble.reason() == v1::REASON_NONE) {
    storage_reached_at_[host] = context_.now();
  } else {
    storage_troubles_[host] = {std::move(trouble), context_.now()};
  }
}

const v1::Failure* Reports::defect_of(const Vm& vm) const {
  const OfVm& report = of_vm(vm.name);
  const bool stands =
      report.inspected_epoch == vm.record.epoch() && context_.now() < report.inspected_at + kInspectionLasts;
  return stands && report.defect.reason() != v1::REASON_NONE ? &report.defect : storage_trouble_of(vm.owner->name);
}

Reports::VfioTimes Reports::vfio_times_of(const Vm& vm) const {
  const OfVm& report = of_vm(vm.name);
  return report.inspected_epoch == vm.record.epoch() ? report.vfio_times : VfioTimes{};
}

const v1::Failure* Reports::storage_trouble_of(const std::string& host) const {
  const StorageTrouble* trouble = find(storage_troubles_, host);
  return trouble && context_.now() < trouble->found_at + kInspectionLasts ? &trouble->failure : nullptr;
}

Names Reports::hosts_with_storage_trouble() const {
  Names hosts;
  for (const auto& [host, trouble] : storage_troubles_) {
    if (storage_trouble_of(host)) hosts.insert(host);
  }
  return hosts;
}

Names Reports::hosts_that_reach_storage() const {
  Names hosts;
  for (const auto& [host, at] : storage_reached_at_) {
    if (context_.now() < at + kInspectionLasts) hosts.insert(host);
  }
  return hosts;
}

Rate Reports::link_rate(const std::string& host) const {
  const Rate own{static_cast<double>(of_host(host).backlog.bytes_per_s())};
  return own.known() ? own : last_rate_;
}

}  // namespace baton::control
