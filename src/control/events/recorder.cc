// What each change to a record means.
#include "control/events/recorder.h"

#include <absl/strings/ascii.h>

#include "control/state/keys.h"
#include "hypervisor/backends.h"
#include "migration/convergence/device_watch.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

using Event = v1::FleetEvent;

constexpr size_t kLongestDetail = 400;

struct About {
  std::string host;
  std::string vm;
  std::string name;
};

// Protobuf refuses a string that ends in half of a UTF-8 character, so this cuts between words.
std::string shortened(const std::string& text) {
  return text.size() <= kLongestDetail ? text : text.substr(0, text.rfind(' ', kLongestDetail) + 1) + "...";
}

// A host reports a VM as stopped if its process has ended, but also if that is paused after a failed handover.
bool may_only_be_paused(const cluster::VmRecord& record) {
  return record.has_attempt() || record.ending().has_failure() || record.has_adopted();
}

// True once for each process: when it is reported as stopped or, if that leaves a doubt, when it is replaced.
bool shows_end_of_process(const cluster::VmRecord& before, const cluster::VmRecord& after) {
  if (after.epoch() != before.epoch())
    return before.running_run() != 0 ||
           (before.epoch_run() != 0 && after.epoch_run() != 0 && may_only_be_paused(before));
  return before.running_run() != 0 && after.running_run() == 0 && after.epoch_run() != 0 && !may_only_be_paused(after);
}

class Changes {
 public:
  explicit Changes(const Fleet& fleet) : fleet_(fleet) {}

  void compare(const store::Entry& put) {
    const auto as = [&]<typename Record>(const std::string& prefix,
                                         void (Changes::*on)(const std::string&, const Record&)) {
      if (!put.key.starts_with(prefix)) return;
      if (Record record; record.ParseFromString(put.value))
        std::invoke(on, this, put.key.substr(prefix.size()), record);
    };
    as(keys::kVm, &Changes::on_vm);
    as(keys::kMigration, &Changes::on_migration);
    as(keys::kHost, &Changes::on_host);
    as(keys::kDrain, &Changes::on_drain);
    as(keys::kRollout, &Changes::on_rollout);
    as(keys::kRolloutStep, &Changes::on_rollout_step);
  }

  void add(Event::Kind kind, bool failure, const About& about, const std::string& detail) {
    Event& event = events.emplace_back();
    event.set_kind(kind);
    event.set_failure(failure);
    event.set_host(about.host);
    event.set_vm(about.vm);
    event.set_name(about.name);
    event.set_detail(shortened(detail));
  }

  void on_power(const std::string& host, const cluster::PowerRecord& before, const cluster::PowerRecord& after) {
    if (after.hold() != v1::HostPower::NONE && (after.hold() != before.hold() || after.absence() != before.absence()))
      add(Event::FENCE_HELD, true, {host}, after.why());
    for (int i = 0; i < after.methods_size(); ++i) {
      const bool had_failed = i < before.methods_size() && has_failed_check(before.methods(i));
      const std::string& problem = after.methods(i).problem();
      if (!had_failed && has_failed_check(after.methods(i))) add(Event::POWER_DEVICE_FAILED, true, {host}, problem);
    }
  }

  std::vector<Event> events;

 private:
  void on_host(const std::string& name, const cluster::HostRecord& after) {
    const Host* host = fleet_.host(name);
    const cluster::HostRecord& before = host ? host->record : cluster::HostRecord::default_instance();
    const std::string run = fmt::format("run {}", after.run());
    if (after.cut_pending_until() > before.cut_pending_until())
      add(Event::POWER_CUT, true, {name}, run + " is silent, and its guests show no sign of life");
    if (after.fenced() && !before.fenced()) {
      const std::string& device = after.fenced_through();
      add(Event::HOST_FENCED, true, {name},
          run + (device.empty() ? ", on an operator's word" : ", read as off through " + device));
    } else if (after.removed() && !before.removed()) {
      add(Event::HOST_REMOVED, false, {name}, "");
    } else if (after.run() != before.run()) {
      add(Event::HOST_STARTED, false, {name}, run);
    } else if (host && host->accounted_for && after.unreachable() != before.unreachable()) {
      const bool is_expected = host->cordoned() && host->vms.empty();
      add(after.unreachable() ? Event::HOST_UNREACHABLE : Event::HOST_BACK, after.unreachable() && !is_expected, {name},
          run);
    }
  }

  void on_vm(const std::string& name, const cluster::VmRecord& after) {
    const Vm* vm = fleet_.vm(name);
    if (!vm || vm->record.lineage() != after.lineage() || after.deleting()) return;
    const cluster::VmRecord& before = vm->record;
    const About about{before.owner(), name};
    if (after.epoch() == before.epoch() && before.running_run() == 0) {
      const bool has_run_before = after.epoch() > after.first_epoch() + 1;
      // A process that was only paused is reported as stopped, and then as started again.
      const bool is_new = before.started_epoch() != before.epoch();
      if (after.running_run() != 0 && has_run_before && is_new) add(Event::VM_RESTARTED, false, about, "it runs again");
    } else if (after.owner() != before.owner()) {
      // If it did so while it had no agent, only the shared storage knows, and its next host will read that.
      const char* unless = hypervisor::is_real_guest(after.spec()) ? ", unless it had powered itself off" : "";
      if (after.newly_placed() && vm->owner->record.fenced() && !migration::is_powered_off(before))
        add(Event::VM_LOST, true, about, "its host was fenced, so it is to start on " + after.owner() + unless);
    } else if (after.power() != cluster::VmRecord::ON || before.restart_epoch() == before.epoch() ||
               (migration::is_asked_to_shut_down(before) && after.first_epoch() == before.epoch())) {
      return;
    } else if (shows_end_of_process(before, after)) {
      const bool same_run = std::max(before.running_run(), before.epoch_run()) == vm->owner->record.run();
      add(Event::VM_CRASHED, true, about, same_run ? "its process ended" : "its host came back without its process");
    } else if (migration::is_down_after_failed_start(after) && !migration::owners_start_failure(before)) {
      add(Event::VM_START_FAILED, true, about, after.start_failures().rbegin()->reason());
    }
  }

  void on_migration(const std::string& name, const cluster::MigrationRecord& record) {
    const v1::Migration& after = record.migration();
    if (after.method() != v1::METHOD_LIVE) on_last_resort(name, record);
    if (after.state() != v1::Migration::FAILED) return;
    if (const Migration* before = fleet_.migration(name); before && is_finished(before->stored())) return;
    const v1::Reason reason = after.failure().reason();
    const std::string word = absl::AsciiStrToLower(v1::Reason_Name(reason));
    add(Event::MIGRATION_FAILED, reason != v1::REASON_CANCELLED, {after.source(), after.vm(), name},
        word.substr(word.find('_') + 1) + ": " + after.failure().detail());
  }

  void on_last_resort(const std::string& name, const cluster::MigrationRecord& record) {
    const v1::Migration& after = record.migration();
    const Migration* known = fleet_.migration(name);
    const cluster::MigrationRecord& before = known ? known->record : cluster::MigrationRecord::default_instance();
    const About about{after.source(), after.vm(), name};
    if (after.method() == v1::METHOD_LONG_PAUSE && after.attempts() > 0 && before.migration().attempts() == 0) {
      add(Event::VM_LONG_PAUSE, false, about,
          fmt::format("drain {} cannot move it live, and will pause it for up to {}, as its policy allows",
                      after.drain(), to_string(from_ms(after.settings().pause_budget_ms()))));
    }
    if (record.ends_epoch() != 0 && before.ends_epoch() == 0) {
      add(Event::VM_SHUTDOWN, false, about,
          fmt::format("drain {} cannot move it live, and is restarting it on {}, as its policy allows", after.drain(),
                      after.destination()));
    }
  }

  void on_drain(const std::string& name, const cluster::DrainRecord& record) {
    const v1::Drain::State state = record.drain().state();
    if (const Drain* before = fleet_.drain(name); before && before->stored().state() == state) return;
    const bool failed = state == v1::Drain::INCOMPLETE;
    // A rollout has one for each host.
    if (record.has_noticed_at() && !failed) return;
    add(Event::DRAIN, failed, {.host = record.hosts_size() == 1 ? record.hosts(0) : "", .name = name},
        absl::AsciiStrToLower(v1::Drain::State_Name(state)));
  }

  void on_rollout(const std::string& name, const cluster::RolloutRecord& record) {
    const v1::Rollout::State state = record.rollout().state();
    const Rollout* before = fleet_.rollout(name);
    if (before && before->stored().state() == state && before->record.round() == record.round()) return;
    add(Event::ROLLOUT, state == v1::Rollout::INCOMPLETE || state == v1::Rollout::HALTED, {.name = name},
        absl::AsciiStrToLower(v1::Rollout::State_Name(state)));
  }

  void on_rollout_step(const std::string& path, const cluster::RolloutStepRecord& after) {
    if (after.state() != v1::RolloutHost::FAILED) return;
    const About about{.host = path.substr(path.find('/') + 1), .name = path.substr(0, path.find('/'))};
    const Rollout* rollout = fleet_.rollout(about.name);
    if (rollout && rollout->step(about.host).record.state() != after.state())
      add(Event::ROLLOUT_HOST_FAILED, true, about, after.reason());
  }

  const Fleet& fleet_;
};

}  // namespace

EventRecorder::EventRecorder(Context& context, const EventLog& log, const PowerTable& power)
    : context_(context), log_(log), power_(power) {
  context.add_events = [this](store::Transaction& transaction) { add_events(transaction); };
}

// Each of these records is written by compare-and-swap. So if the mirror's is not the one replaced, nothing is stored.
void EventRecorder::add_events(store::Transaction& transaction) {
  Changes changes(context_.fleet);
  for (const store::Entry& put : transaction.puts) {
    changes.compare(put);
    if (!put.key.starts_with(keys::kPower)) continue;
    const Host* host = context_.fleet.host(put.key.substr(keys::kPower.size()));
    if (cluster::PowerRecord record; host && record.ParseFromString(put.value))
      changes.on_power(host->name, power_.of(*host).record, record);
  }
  for (Event& event : changes.events) add(transaction, std::move(event));
}

void EventRecorder::add(store::Transaction& transaction, v1::FleetEvent event) {
  if (log_.is_flooding(event.vm())) return;
  cluster::EventRecord record;
  record.set_cluster_ms(context_.clock.now_ms());
  if (const Vm* vm = context_.fleet.vm(event.vm())) {
    record.set_vm_id(vm->record.id());
    record.set_epoch(vm->record.epoch());
  }
  event.set_at(context_.wall_ms());
  *record.mutable_event() = std::move(event);
  // Names decide the order within a revision, and so after a restore.
  const std::string name =
      fmt::format("{:016x}-{:x}-{:08x}", context_.fleet.next_order(0), context_.options.instance, recorded_++);
  transaction.puts.push_back({keys::kEvent + name, record.SerializeAsString()});
}

void EventRecorder::on_heartbeat(const Host& host, const cluster::HostHeartbeat& heartbeat) {
  for (const auto& report : heartbeat.vms()) {
    const Vm* vm = report.hung_devices().empty() && !report.has_halt() ? nullptr : context_.fleet.vm(report.vm());
    if (!vm || vm->owner != &host) continue;
    if (report.has_halt()) on_halt(*vm, report.halt());
    if (!report.hung_devices().empty()) on_hung_devices(*vm, report);
  }
}

void EventRecorder::on_hung_devices(const Vm& vm, const cluster::HostHeartbeat::VmReport& report) {
  Changes changes(context_.fleet);
  changes.add(Event::DEVICE_HUNG, true, {vm.record.owner(), vm.name},
              migration::name_devices({report.hung_devices().begin(), report.hung_devices().end()}) + " hung");
  const auto* last = log_.last_of(vm, [](const Event& event) { return event.kind() == Event::DEVICE_HUNG; });
  if (last && last->epoch() == vm.record.epoch() && last->event().detail() == changes.events[0].detail()) return;
  write(vm, std::move(changes.events[0]));
}

void EventRecorder::on_halt(const Vm& vm, const v1::Halt& halt) {
  const bool runs = halt.cause() == v1::Halt::NONE;
  const Event::Kind kind = runs                                     ? Event::VM_RESUMED
                           : halt.cause() == v1::Halt::STORAGE_FULL ? Event::VM_PAUSED
                                                                    : Event::VM_HALTED;
  const auto* last = log_.last_of(vm, [](const Event& event) {
    return event.kind() == Event::VM_PAUSED || event.kind() == Event::VM_HALTED || event.kind() == Event::VM_RESUMED;
  });
  if (kind == (last && last->epoch() == vm.record.epoch() ? last->event().kind() : Event::VM_RESUMED)) return;
  Changes changes(context_.fleet);
  changes.add(kind, !runs, {vm.record.owner(), vm.name}, runs ? "its guest runs again" : halt.detail());
  write(vm, std::move(changes.events[0]));
}

void EventRecorder::write(const Vm& vm, v1::FleetEvent event) {
  if (log_.is_flooding(vm.name) || !writing_.insert(vm.name).second) return;
  store::Transaction transaction{.conditions = {{.key = keys::kVm + vm.name, .revision = vm.revision}}};
  add(transaction, std::move(event));
  context_.commit(std::move(transaction), [this, name = vm.name](const store::Outcome&) { writing_.erase(name); });
}

}  // namespace baton::control
