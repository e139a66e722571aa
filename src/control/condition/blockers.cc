// Each blocker is one rule, with its words.
#include "control/condition/blockers.h"

#include <fmt/core.h>

#include "control/hosts/unrecorded.h"
#include "hypervisor/shape.h"
#include "migration/allowance.h"
#include "migration/convergence/situation.h"
#include "migration/ending.h"
#include "migration/ownership/record.h"
#include "migration/warnings.h"
#include "qemu/pause_cost.h"
#include "qemu/settings/vfio.h"

namespace baton::control {
namespace {

v1::Failure failure_of(v1::Reason reason, std::string detail, std::string advice) {
  return migration::failed_ending(reason, migration::Retry::kUseless, std::move(detail), std::move(advice)).failure();
}

class BlockerList {
 public:
  BlockerList(const Vm& vm, const Context& context, const Reports& reports)
      : vm_(vm), record_(vm.record), context_(context), reports_(reports) {}

  std::vector<Blocker> make() && {
    if (!can_leave_its_host(vm_)) {
      const char* state = vm_.owner->record.fenced() ? "fenced" : "unreachable";
      list_.push_back(
          {Blocker::kHolds, failure_of(v1::REASON_PEER_LOST, fmt::format("host {} is {}", vm_.owner->name, state),
                                       "a VM can migrate only from a host that is up")});
    }
    if (!context_.is_current(record_)) {
      add(Blocker::kHolds, v1::REASON_PEER_LOST,
          "it has been neither found nor recovered since the store lost records");
    } else if (can_leave_its_host(vm_) && !record_.deleting()) {
      if (std::string wait = wait_for_rival_copies(record_, context_); !wait.empty())
        add(Blocker::kHolds, v1::REASON_PEER_LOST, std::move(wait));
      if (!migration::is_powered_off(record_)) add_those_of_its_process();
      if (migration::has_leftover(record_, HostName{record_.owner()}))
        add(Blocker::kDelays, v1::REASON_PEER_LOST,
            fmt::format("waiting for host {} to clean up after an earlier attempt", record_.owner()));
    }
    return std::move(list_);
  }

 private:
  void add_those_of_its_process() {
    if (std::string why = qemu::why_vfio_cannot_move(record_.spec(), vm_.owner->spec().vfio_models());
        !why.empty() && !has_no_process(record_)) {
      list_.push_back(
          {Blocker::kRefuses, failure_of(v1::REASON_VM_BLOCKED, std::move(why),
                                         "stop it and move it then, or let drains restart it: `baton vm set " +
                                             vm_.name + " --when-stuck restart`")});
    }
    if (const auto* obstacle = reports_.claim_obstacle(vm_))
      add(Blocker::kDooms, v1::REASON_PEER_LOST, obstacle->why());
    if (const v1::Failure* defect = reports_.defect_of(vm_)) list_.push_back({Blocker::kDooms, *defect});
    if (std::string warning = reports_.warning_on(vm_); warning.find(migration::kCannotMigrate) != std::string::npos)
      add(Blocker::kDooms, v1::REASON_DEVICE, std::move(warning));
    if (const v1::Halt* halt = reports_.halt_of(vm_); halt && halt->cause() == v1::Halt::STORAGE_FULL)
      add(Blocker::kHolds, v1::REASON_VM_BLOCKED, halt->detail());
    if (is_in_doubt(vm_)) {
      add(Blocker::kHolds, v1::REASON_PEER_LOST,
          fmt::format("host {} has yet to say whether it runs the VM", record_.attempt().destination()));
    }
    if (!record_.start_failures().empty()) {
      // Between two tries it can be given to another host, which may do better.
      add(has_no_process(record_) ? Blocker::kDooms : Blocker::kHolds, v1::REASON_START_FAILED,
          migration::describe(*record_.start_failures().rbegin()));
    } else if (!has_started()) {
      std::string wait = wait_to_start_adopted(record_, context_);
      wait.empty() ? add(Blocker::kDelays, v1::REASON_PEER_LOST, "waiting for the VM to boot")
                   : add(Blocker::kHolds, v1::REASON_PEER_LOST, std::move(wait));
    }
  }

  // A host of another make says that a VM runs only in one heartbeat, which this controller may have missed.
  bool has_started() const {
    return record_.epoch_run() != 0 && (is_said_to_run(vm_, reports_) || !vm_.owner->record.has_machine());
  }

  void add(Blocker::Effect effect, v1::Reason reason, std::string detail) {
    list_.push_back({effect, failure_of(reason, std::move(detail), "see `baton vm show " + vm_.name + "`")});
  }

  const Vm& vm_;
  const cluster::VmRecord& record_;
  const Context& context_;
  const Reports& reports_;
  std::vector<Blocker> list_;
};

// With no state left to send. Its source refuses it by the same figures, or by longer ones that it has measured.
Duration least_pause_of(const Vm& vm, const Reports& reports) {
  const v1::VmSpec& spec = vm.record.spec();
  Duration stop = hypervisor::stop_time(spec);
  Duration resume = hypervisor::resume_time(spec);
  if (hypervisor::is_real_guest(spec)) {
    const bool emulated = std::ranges::count(vm.owner->spec().features(), qemu::kEmulation) > 0;
    const Reports::VfioTimes vfio = reports.vfio_times_of(vm);
    stop = std::max(stop, qemu::time_to_load(spec.qemu(), emulated) + vfio.stop);
    resume = std::max(resume, qemu::time_to_start_queues(spec.qemu()) + vfio.start);
  }
  const Duration pause = stop + resume > 0s ? stop + resume + migration::Situation::kWakeUps : 0s;
  // They are told to quiesce, to stop and to run.
  return std::max(pause, 3 * hypervisor::time_to_reach_devices(spec));
}

}  // namespace

std::vector<Blocker> blockers_of(const Vm& vm, const Context& context, const Reports& reports) {
  return BlockerList(vm, context, reports).make();
}

std::optional<Blocker> awaited_blocker(const Vm& vm, const Context& context, const Reports& reports) {
  for (Blocker& blocker : blockers_of(vm, context, reports)) {
    if (blocker.effect != Blocker::kDooms) return std::move(blocker);
  }
  return std::nullopt;
}

std::optional<v1::Failure> foreseen_failure(const Vm& vm, const v1::Settings& settings, const Context& context,
                                            const Reports& reports) {
  for (Blocker& blocker : blockers_of(vm, context, reports)) {
    if (blocker.effect != Blocker::kDelays) return std::move(blocker.failure);
  }
  const Duration budget = std::min(from_ms(settings.pause_budget_ms()), migration::guest_allowance(settings));
  const Duration pause = least_pause_of(vm, reports);
  if (has_no_process(vm.record) || migration::fits_budget(pause, budget)) return std::nullopt;
  return failure_of(v1::REASON_PAUSE_BUDGET,
                    fmt::format("its devices take {} to stop and resume, and the budget is {}, less a fifth to spare",
                                to_string(pause), to_string(budget)),
                    "allow a pause of " + to_string(scaled(pause, 1.5)));
}

bool is_free_to_move(const Vm& vm, const v1::Settings& settings, const Context& context, const Reports& reports) {
  if (!vm.record.migration().empty() || vm.record.deleting() || awaited_blocker(vm, context, reports)) return false;
  return !foreseen_failure(vm, settings, context, reports);
}

// An agent of an earlier release says INCOMPATIBLE of a VM that could restart.
bool prevents_start(const v1::Failure& defect) {
  return defect.reason() != v1::REASON_NONE && defect.reason() != v1::REASON_INCOMPATIBLE && !defect.could_restart();
}

}  // namespace baton::control
