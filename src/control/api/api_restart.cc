// RestartVm. It marks the epoch whose process is to end, once it has made sure that another can be started. The host
// ends that process, and the VM recovers as after a crash.
#include "control/api/selection.h"
#include "control/migrations/recovery.h"
#include "control/parts.h"
#include "control/placement/booking.h"
#include "control/requests/etags.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

// Less than a call keeps trying, so that its caller hears why it is refused.
constexpr Duration kTimeToAnswer = 6s;
// If a destination takes longer, the next is asked too.
constexpr Duration kUsualTimeToAnswer = 1s;

absl::Status left_running(const std::string& vm, std::string_view why) {
  return refused("VM {} is left running, since it could not start again: {}", vm, why);
}

// What hosts have said since one call began. Older word would miss a mount, or an agent, that has just failed.
class Inquiry {
 public:
  Inquiry(Parts& parts, std::string vm) : parts_(parts), vm_(std::move(vm)) {}

  absl::Status check_storage_of(const Host& host) {
    const StorageProbes::Probe& probe = probe_of(host.name);
    if (!probe.answered)
      return wait_or_refuse(fmt::format("host {}, or its shared storage, does not answer", host.name));
    if (probe.message.error().empty()) return absl::OkStatus();
    return left_running(
        vm_, fmt::format("host {} has trouble with the shared storage: {}", host.name, probe.message.error()));
  }

  absl::Status check_voters() {
    Names silent;
    for (const std::string& voter : parts_.context.fleet.quorum().voters()) {
      if (!probe_of(voter).answered) silent.insert(voter);
    }
    return parts_.quorum.is_lost(silent) ? wait_or_refuse("too few voters answer; see `baton cluster show`")
                                         : absl::OkStatus();
  }

  // The best host that can use the storage.
  absl::StatusOr<const Host*> find_destination(Wish wish) {
    absl::Status why_not = left_running(vm_, "no other sound host has room for it");
    for (auto choice = parts_.placement.choose(wish); choice.is_sound(); choice = parts_.placement.choose(wish)) {
      const absl::Status status = check_storage_of(*choice.host);
      if (status.ok()) return choice.host;
      if (is_final(why_not)) why_not = status;
      const StorageProbes::Probe& probe = probe_of(choice.host->name);
      if (!probe.answered && parts_.context.now() < probe.asked_at + kUsualTimeToAnswer) break;
      wish.excluded.push_back(choice.host->name);
    }
    return why_not;
  }

 private:
  const StorageProbes::Probe& probe_of(const std::string& host) {
    if (probes_.empty()) give_up_ = parts_.context.now() + kTimeToAnswer;
    std::shared_ptr<const StorageProbes::Probe>& probe = probes_[host];
    if (!probe) probe = parts_.storage_probes.ask(host, vm_);
    return *probe;
  }

  absl::Status wait_or_refuse(std::string_view why) const {
    return parts_.context.now() < give_up_ ? not_yet(why) : left_running(vm_, why);
  }

  Parts& parts_;
  const std::string vm_;
  Time give_up_;
  // By host.
  std::map<std::string, std::shared_ptr<const StorageProbes::Probe>> probes_;
};

// A migration cannot finish its cleanup while the VM's process hangs. To the migration, a restart is then a crash.
absl::Status check_migration(const Parts& parts, const Vm& vm, bool elsewhere) {
  const std::string& name = vm.record.migration();
  const Migration* migration = parts.context.fleet.migration(name);
  const bool is_ending =
      migration && (migration->record.cancel() || migration->stored().state() == v1::Migration::CLEANING_UP);
  if (!is_ending || !parts.reports.is_unresponsive(vm))
    return refused("VM {} is migrating; wait for migration {} or cancel it", vm.name, name);
  if (!elsewhere) return absl::OkStatus();
  return refused("migration {} keeps VM {} on its host until its process has ended; leave out --elsewhere", name,
                 vm.name);
}

absl::Status check_restartable(const Parts& parts, const Vm& vm, bool elsewhere) {
  const cluster::VmRecord& record = vm.record;
  const bool migrates = !record.migration().empty();
  if (absl::Status status = migrates ? check_migration(parts, vm, elsewhere) : absl::OkStatus(); !status.ok())
    return status;
  const Condition condition = parts.views.condition_of(vm);
  using enum Condition;
  if (std::ranges::count(std::array{kHung, kPaused, kHalted, kUnclaimed, kRunning}, condition) == 0)
    return refused("VM {0} is not running; `baton vm show {0}` says what it waits for", vm.name);
  if (!should_run(record)) {
    return refused(
        "VM {0} is shutting down; wait for that, or `baton vm stop {0} --force`, and then `baton vm start {0}`",
        vm.name);
  }
  if (const cluster::ClaimObstacle* obstacle = parts.reports.claim_obstacle(vm))
    return left_running(vm.name, obstacle->why());
  if (may_not_start(record, vm.revision, parts.context))
    return left_running(vm.name, "its record may be out of date; see `baton cluster show`");
  const std::string obstacle = elsewhere ? obstacle_to_new_owner(record, parts.context, parts.quorum) : "";
  return obstacle.empty() ? absl::OkStatus() : left_running(vm.name, obstacle);
}

// As for a new VM. Once the record names the host, that keeps the room.
void take_room(Parts& parts, const Vm& vm, const Host& host, Calls::Write& write) {
  keep_off_unseen_cordons(write.transaction, host, parts.context.fleet);
  book(write.transaction, host, parts.context);
  keep_apart(write.transaction, vm.record.policy(), host, parts.context.fleet);
  const HoldId hold = parts.placement.hold(vm.name, host, vm.resources, Bytes{}, nullptr);
  write.afterwards = [&parts, hold](const store::Outcome& outcome) {
    after_creation(outcome, parts.context);
    parts.placement.release(hold);
  };
}

absl::StatusOr<Calls::Write> plan_restart(Parts& parts, const v1::RestartVmRequest& request, Inquiry& inquiry) {
  const Context& context = parts.context;
  const std::string& name = request.name();
  const Vm* vm = context.fleet.vm(name);
  if (!vm) return no_such_vm(name, context);
  if (absl::Status status = check_restartable(parts, *vm, request.elsewhere()); !status.ok()) return status;
  if (request.etag() != etag_of(*vm, context)) return has_changed("VM", name);
  cluster::VmRecord record = vm->record;
  migration::withdraw_restart(record);
  record.set_restart_epoch(record.epoch());

  // Wherever the next process starts, the storage must first hear from this host that the last has ended.
  absl::Status status = inquiry.check_storage_of(*vm->owner);
  absl::StatusOr<const Host*> destination = vm->owner;
  if (request.elsewhere()) {
    status.Update(inquiry.check_voters());
    parts.recovery_room.update();
    destination = inquiry.find_destination(wish_to_recover(record, context));
    status.Update(destination.status());
  }
  if (!status.ok()) return status;

  Calls::Write write{.transaction = {.conditions = {context.store.in_this_timeline()}},
                     .names = {name},
                     .vm_ids = {record.id()},
                     .ended = present_process_of(record)};
  if (request.elsewhere()) {
    record.set_restart_elsewhere(true);
    record.set_restart_host((*destination)->name);
    write.detail = "elsewhere";
    take_room(parts, *vm, **destination, write);
  }
  swap_in(write.transaction, vm->record, vm->revision, record);
  return write;
}

}  // namespace

void Api::restart_vm(const Caller& caller, v1::RestartVmRequest request, Reply<v1::Vm> reply) {
  const auto inquiry = std::make_shared<Inquiry>(parts_, request.name());
  parts_.calls.change(
      {caller, "RestartVm", request}, std::move(reply),
      [this, request, inquiry] { return plan_restart(parts_, request, *inquiry); },
      [this](const auto&, const cluster::Receipt& receipt) {
        v1::Vm view = parts_.views.of_vm_in(receipt);
        if (receipt.has_ended()) *view.mutable_ended() = receipt.ended();
        return view;
      });
}

}  // namespace baton::control
