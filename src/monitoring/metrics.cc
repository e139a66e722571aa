// The name, help and buckets of each series, and what feeds it.
#include "monitoring/metrics.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "migration/guest_loss.h"

namespace baton::monitoring {
namespace {

// "pause_budget"
std::string label_of(int reason) {
  const std::string& name = v1::Reason_Name(v1::Reason_IsValid(reason) ? reason : v1::REASON_NONE);
  return absl::AsciiStrToLower(absl::StripPrefix(name, "REASON_"));
}

}  // namespace

Metrics::Metrics(const std::string& address)
    : events_(counters("baton_controller_events_total", "Things that the controller thought worth a line in its log.")),
      failed_(counters("baton_migrations_failed_total", "Migrations that left their VM where it was.")),
      completed_(counters("baton_migrations_completed_total", "Migrations that moved their VM.").Add({})),
      over_budget_(
          counters("baton_pauses_over_budget_total", "Migrations with a pause that exceeded its budget.").Add({})),
      stale_acks_(counters("baton_stale_acks_total", "Acknowledgments ignored by finished migrations.").Add({})),
      regrowths_(counters("baton_regrowths_total", "Regrowths of a device during finished migrations.").Add({})),
      pauses_undone_(counters("baton_pauses_undone_total", "Pauses undone by finished migrations.").Add({})),
      pause_(histogram("baton_pause_seconds", "The pause of each switchover, as its source saw it.",
                       {0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.3, 1})),
      guest_loss_(histogram("baton_guest_loss_seconds",
                            "All that each finished migration cost its guest, in pauses and throttling.",
                            {0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30, 100})),
      prediction_error_(histogram("baton_pause_prediction_error_ratio", "Each such pause divided by its prediction.",
                                  {0.1, 0.25, 0.5, 0.75, 1, 1.25, 1.5, 2, 4, 10})),
      transaction_time_(histogram("baton_store_transaction_seconds", "The time until a transaction's outcome.",
                                  {0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5})) {
  // A series that is there from the start shows its first change as one.
  for (int reason = v1::REASON_STALLED; reason <= v1::Reason_MAX; ++reason) failed_.Add({{"reason", label_of(reason)}});
  Counters& transactions = counters("baton_store_transactions_total", "Transactions sent to the store.");
  for (const char* outcome : {"committed", "conflict", "unknown"}) {
    transactions_.push_back(&transactions.Add({{"outcome", outcome}}));
  }
  server_ = http::serve_metrics(address, registry_);
}

void Metrics::update(const control::Stats& stats) {
  set("baton_controller_ready", "1 once it has read the whole store.", stats.ready);
  set("baton_controller_planner", "1 at the controller that opens attempts and runs drains.",
      stats.planner && !stats.out_of_touch);
  set("baton_controller_sessions", "Hosts that are attached to this controller.", stats.sessions);
  set("baton_controller_standby_streams", "Hosts of other controllers that this one is ready to take over.",
      stats.standby_streams);
  set("baton_store_healthy", "1 while this controller can write to the store.", stats.store_healthy);
  set("baton_store_wrong", "1 while its store is empty, or another cluster's.", stats.wrong_store);
  // It knows only a part of the fleet, or only its past.
  if (!stats.ready || stats.out_of_touch) {
    for (const auto& [gauge, family] : std::exchange(of_fleet_, {})) family->Remove(gauge);
    return;
  }
  set_of_fleet("baton_controllers", "Live controllers.", stats.live_controllers);
  set_of_fleet("baton_controllers_unreached",
               "Live controllers that this one cannot reach at the address they advertise.",
               stats.unreached_controllers);
  set_of_fleet("baton_controller_clock_skew_seconds", "How far its wall clock is ahead of the planner's.",
               to_seconds(stats.wall_skew));
  set_of_fleet("baton_vms", "VMs in the fleet.", stats.vms);
  for (const auto& [cause, count] : stats.down_vms)
    set_of_fleet("baton_vms_down", "VMs that should run, and are not known to.", count, {{"cause", cause}});
  set_of_fleet("baton_vms_unstartable", "VMs that failed to start, and have not run since.", stats.unstartable_vms);
  set_of_fleet("baton_agents_refused", "Hosts whose name another agent asks for, without proof.", stats.refused_agents);
  set_of_fleet("baton_store_restored_at_revision", "When the store was last found to have lost writes; 0 if never.",
               stats.restored_at_revision);
  const v1::Cluster& cluster = stats.cluster;
  // A sample holds 53 bits.
  set_of_fleet("baton_store_restore", "Changes each time that the store is found to have lost writes; 0 if never.",
               cluster.restore() >> 16);
  set_of_fleet("baton_vms_unrecorded", "VMs that hosts hold and the records do not account for.",
               cluster.unrecorded_vms());
  set_of_fleet("baton_vms_not_found", "VMs that no host has been found to run since a restore.",
               cluster.vms_not_found());
  set_of_fleet("baton_vms_missing", "Those of them that wait for an operator.", cluster.missing_vms());
  set_of_fleet("baton_hosts_awaited", "How many more hosts must attach before a VM may start again.",
               cluster.hosts_awaited());
  set_of_fleet("baton_drains_running", "Drains that are neither paused nor over.", stats.running_drains);
  set_of_fleet("baton_drains_standstill_seconds", "The longest for which a running drain has moved no VM.",
               to_seconds(stats.longest_drain_standstill));
  set_of_fleet("baton_drains_incomplete", "Drains that ended with VMs still on hosts that they cordon.",
               stats.incomplete_drains);
  set_of_fleet("baton_hosts_cordoned", "Hosts that take no new VMs.", stats.cordoned_hosts);
  set_of_fleet("baton_hosts_avoided", "Hosts that have lately failed to take a VM.", stats.avoided_hosts);
  set_of_fleet("baton_hosts_safe_to_reboot", "Cordoned hosts that are known to be empty.", stats.hosts_safe_to_reboot);
  set_of_fleet("baton_handovers_in_doubt", "VMs given up, with no word from their destination.",
               stats.handovers_in_doubt);
  set_of_fleet("baton_work_left_bytes", "State that open attempts have yet to move.", stats.work_left.real());

  const auto hosts = [&](const char* state, size_t count) {
    set_of_fleet("baton_hosts", "Hosts in the fleet.", count, {{"state", state}});
  };
  hosts("up", stats.hosts - stats.unreachable_hosts - stats.fenced_hosts);
  hosts("unreachable", stats.unreachable_hosts);
  hosts("fenced", stats.fenced_hosts);

  const auto migrations = [&](const char* state, size_t count) {
    set_of_fleet("baton_migrations", "Unfinished migrations.", count, {{"state", state}});
  };
  migrations("queued", stats.queued_migrations);
  migrations("running", stats.running_migrations);
  migrations("cleaning_up", stats.cleaning_migrations);
  update_rollout(stats.rollout);
  update_fencing(stats.fencing);
}

void Metrics::update_fencing(const v1::Fencing& fencing) {
  set_of_fleet("baton_fencing_hosts", "Hosts that have a power device.", fencing.hosts_with_devices());
  set_of_fleet("baton_fencing_hosts_failing_check", "Those of them with a device that has failed its latest check.",
               fencing.hosts_failing_check());
  set_of_fleet("baton_fencing_recent_cuts", "Cuts of a host's power that count toward the limit now.",
               fencing.recent_cuts());
  for (int hold = v1::HostPower::SEEN_ALIVE; hold <= v1::HostPower::Hold_MAX; ++hold) {
    const std::string& name = v1::HostPower::Hold_Name(hold);
    set_of_fleet("baton_fencing_hosts_held", "Silent hosts with VMs, which Baton has neither fenced nor powered off.",
                 fencing.hosts_held().contains(name) ? fencing.hosts_held().at(name) : 0,
                 {{"reason", absl::AsciiStrToLower(name)}});
  }
}

void Metrics::update_rollout(const std::optional<v1::Rollout>& unfinished) {
  const v1::Rollout& rollout = unfinished ? *unfinished : v1::Rollout::default_instance();
  const auto in_state = [&](const char* name, v1::Rollout::State state) {
    set_of_fleet("baton_rollouts", "Unfinished rollouts.", unfinished && rollout.state() == state, {{"state", name}});
  };
  in_state("running", v1::Rollout::RUNNING);
  in_state("paused", v1::Rollout::PAUSED);
  in_state("halted", v1::Rollout::HALTED);

  const auto hosts = [&](const char* state, uint32_t count) {
    set_of_fleet("baton_rollout_hosts", "The hosts of the unfinished rollout.", count, {{"state", state}});
  };
  const v1::Rollout::Counts& counts = rollout.counts();
  hosts("pending", counts.pending());
  hosts("emptying", counts.emptying());
  hosts("ready", counts.ready());
  hosts("done", counts.done());
  hosts("failed", counts.failed());
  hosts("blocked", counts.blocked());
  set_of_fleet("baton_rollout_hosts_not_back", "Those that are done, but whose agents do not answer.",
               rollout.hosts_not_back());
  set_of_fleet("baton_rollout_spare_ratio", "The share of the fleet that is free beside its hosts that are out.",
               rollout.spare_percent() / 100);
  set_of_fleet("baton_rollout_remaining_seconds", "The time that it has left; 0 if that is not known.",
               rollout.seconds_left());
  const bool should_move = rollout.state() == v1::Rollout::RUNNING && !rollout.awaits_tenants();
  set_of_fleet("baton_rollout_standstill_seconds", "For how long it has been running with no host reported.",
               should_move ? rollout.seconds_since_progress() : 0);
}

void Metrics::set_expiries(const std::map<std::string, std::chrono::system_clock::time_point>& expiries) {
  auto& family = prometheus::BuildGauge()
                     .Name("baton_certificate_remaining_seconds")
                     .Help("Until a certificate expires, by this controller's clock. For a role, its first caller's.")
                     .Register(*registry_);
  for (const auto& [of, gauge] : std::exchange(expiries_, {})) {
    if (!expiries.contains(of)) family.Remove(gauge);
  }
  for (const auto& [of, expires_at] : expiries) {
    expiries_[of] = &family.Add({{"of", of}});
    expiries_[of]->Set(to_seconds(expires_at - std::chrono::system_clock::now()));
  }
}

void Metrics::on_note(std::string_view event, std::string_view /*subject*/, std::string_view /*detail*/) {
  events_.Add({{"event", std::string{event}}}).Increment();
}

void Metrics::on_migration_finished(const v1::Migration& migration) {
  const v1::Tally& tally = migration.tally();
  stale_acks_.Increment(tally.stale_acks());
  regrowths_.Increment(tally.regrowths());
  pauses_undone_.Increment(tally.pauses_undone());
  if (const Duration lost = migration::guest_loss(migration); lost > 0s) guest_loss_.Observe(to_seconds(lost));
  // A migration that fails after the grant has paused its guest too, and usually for far longer.
  const Duration pause = from_us(tally.pause_us());
  if (pause > from_ms(migration.settings().pause_budget_ms())) over_budget_.Increment();
  if (migration.state() != v1::Migration::COMPLETED) {
    return failed_.Add({{"reason", label_of(migration.failure().reason())}}).Increment();
  }
  completed_.Increment();
  // A source that died before it reported leaves no figures.
  if (tally.pause_us() == 0) return;
  // It would hide what live migrations do. The guest's loss has it.
  if (migration.method() == v1::METHOD_LONG_PAUSE) return;
  pause_.Observe(to_seconds(pause));
  if (tally.predicted_pause_us() == 0) return;
  prediction_error_.Observe(to_seconds(pause) / to_seconds(from_us(tally.predicted_pause_us())));
}

void Metrics::on_transaction(store::Outcome::Kind kind, Duration took) {
  transactions_.at(static_cast<size_t>(kind))->Increment();
  transaction_time_.Observe(to_seconds(took));
}

Metrics::Counters& Metrics::counters(const std::string& name, const std::string& help) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(*registry_);
}

prometheus::Histogram& Metrics::histogram(const std::string& name, const std::string& help,
                                          std::vector<double> bounds) {
  return prometheus::BuildHistogram().Name(name).Help(help).Register(*registry_).Add({}, std::move(bounds));
}

// The registry hands back the family that already has the name.
void Metrics::set(const std::string& name, const std::string& help, double value, const prometheus::Labels& labels) {
  prometheus::BuildGauge().Name(name).Help(help).Register(*registry_).Add(labels).Set(value);
}

void Metrics::set_of_fleet(const std::string& name, const std::string& help, double value,
                           const prometheus::Labels& labels) {
  auto& family = prometheus::BuildGauge().Name(name).Help(help).Register(*registry_);
  prometheus::Gauge& gauge = family.Add(labels);
  gauge.Set(value);
  of_fleet_[&gauge] = &family;
}

}  // namespace baton::monitoring
