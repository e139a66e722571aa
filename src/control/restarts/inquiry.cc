// Asks the VM's owner, the store's voters and the destinations at once, so that an answer takes one round trip.
#include "control/restarts/inquiry.h"

#include "control/condition/blockers.h"
#include "control/hosts/host_writes.h"
#include "control/migrations/recovery.h"
#include "control/requests/calls.h"
#include "hypervisor/backends.h"
#include "migration/ending.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

// Less than a call keeps trying, so that its caller hears why it is refused.
constexpr Duration kTimeToAnswer = 6s;
// If a destination takes longer, the next is asked too.
constexpr Duration kUsualTimeToAnswer = 1s;

// With `boots`, the host also makes the checks that would come before a real guest's boot there.
cluster::StorageProbe question_for(const std::string& host, const Vm& vm, bool boots) {
  cluster::StorageProbe question;
  question.set_host(host);
  question.set_vm(vm.name);
  if (boots && hypervisor::is_real_guest(vm.record.spec())) *question.mutable_to_boot() = vm.record;
  return question;
}

}  // namespace

absl::StatusOr<const Host*> RestartInquiry::find_host(const Vm& vm, bool elsewhere) {
  if (absl::Status status = check_records(vm, elsewhere); !status.ok()) return status;
  if (probes_.empty()) {
    give_up_ = helpers_.context.now() + kTimeToAnswer;
    cluster::StorageProbe question = question_for(vm.owner->name, vm, /*boots=*/!elsewhere);
    if (inspects_) question.mutable_blocker();
    probes_[vm.owner->name] = helpers_.probes.ask(std::move(question), [] {});
  }
  // Wherever the next process starts, the storage must first hear from this host that the last has ended.
  absl::Status status = check_storage_of(*vm.owner);
  absl::StatusOr<const Host*> host = vm.owner;
  if (elsewhere) {
    status.Update(check_voters());
    cluster::VmRecord unreserved = vm.record;
    migration::withdraw_restart(unreserved);
    host = find_destination(wish_to_recover(unreserved, helpers_.context));
    status.Update(host.status());
  }
  if (!status.ok()) return status;
  return host;
}

const v1::Failure* RestartInquiry::defect(const Vm& vm) const {
  const auto* probe = find(probes_, vm.owner->name);
  return probe && prevents_start((*probe)->message.blocker()) ? &(*probe)->message.blocker() : nullptr;
}

bool RestartInquiry::is_stale() const {
  return helpers_.context.now() > give_up_ + kUsualTimeToAnswer;
}

absl::Status RestartInquiry::check_records(const Vm& vm, bool elsewhere) const {
  if (const cluster::ClaimObstacle* obstacle = helpers_.reports.claim_obstacle(vm))
    return left_running(obstacle->why());
  if (may_not_start(vm.record, vm.revision, helpers_.context))
    return left_running("its record may be out of date; see `baton cluster show`");
  const std::string obstacle = elsewhere ? obstacle_to_new_owner(vm.record, helpers_.context, helpers_.quorum) : "";
  return obstacle.empty() ? absl::OkStatus() : left_running(obstacle);
}

absl::Status RestartInquiry::check_storage_of(const Host& host) {
  const StorageProbes::Probe& probe = probe_of(host.name);
  if (!probe.answered) return wait_or_refuse(fmt::format("host {}, or its shared storage, does not answer", host.name));
  if (probe.message.error().empty()) return absl::OkStatus();
  return left_running(fmt::format("host {} has trouble with the shared storage: {}", host.name, probe.message.error()));
}

absl::Status RestartInquiry::check_voters() {
  Names silent;
  for (const std::string& voter : helpers_.context.fleet.quorum().voters()) {
    if (!probe_of(voter).answered) silent.insert(voter);
  }
  return helpers_.quorum.is_lost(silent) ? wait_or_refuse("too few voters answer; see `baton cluster show`")
                                         : absl::OkStatus();
}

// The best host that can use the storage.
absl::StatusOr<const Host*> RestartInquiry::find_destination(Wish wish) {
  const Placement& placement = helpers_.placement;
  // In a busy fleet the best host is another at each look.
  for (const Host* host : candidates_) {
    const bool still_fits =
        !wish.excludes(*host) && !wish.rivals.near(*host) && placement.consider(*host, wish.need).host;
    if (still_fits && check_storage_of(*host).ok()) return host;
  }
  absl::Status why_not = left_running("no other sound host has room for it");
  for (auto choice = placement.choose(wish); choice.is_sound(); choice = placement.choose(wish)) {
    if (std::ranges::count(candidates_, choice.host) == 0) candidates_.push_back(choice.host);
    const absl::Status status = check_storage_of(*choice.host);
    if (status.ok()) return choice.host;
    if (is_final(why_not)) why_not = status;
    const StorageProbes::Probe& probe = probe_of(choice.host->name);
    if (!probe.answered && helpers_.context.now() < probe.asked_at + kUsualTimeToAnswer) break;
    wish.excluded.push_back(choice.host->name);
  }
  return why_not;
}

const StorageProbes::Probe& RestartInquiry::probe_of(const std::string& host) {
  std::shared_ptr<const StorageProbes::Probe>& probe = probes_[host];
  if (!probe) probe = helpers_.probes.ask(question_for(host, *helpers_.context.fleet.vm(vm_), /*boots=*/true), [] {});
  return *probe;
}

absl::Status RestartInquiry::wait_or_refuse(std::string_view why) const {
  return helpers_.context.now() < give_up_ ? not_yet(why) : left_running(why);
}

absl::Status RestartInquiry::left_running(std::string_view why) const {
  return refused("VM {} is left running, since it could not start again: {}", vm_, why);
}

RestartHost RestartInquiries::find_host(const Vm& vm) {
  if (const RestartInquiry* old = find(inquiries_, vm.name); old && old->is_stale()) inquiries_.erase(vm.name);
  RestartInquiry& inquiry = inquiries_.try_emplace(vm.name, helpers_, vm.name, /*inspects=*/true).first->second;
  alarm_.ring_within(kTimeToAnswer);
  const absl::StatusOr<const Host*> host = inquiry.find_host(vm, /*elsewhere=*/true);
  RestartHost answer;
  if (const v1::Failure* defect = inquiry.defect(vm)) {
    answer.obstacle = *defect;
  } else if (host.ok()) {
    answer.host = *host;
  } else if (is_final(host.status())) {
    answer.obstacle =
        migration::failed_ending(v1::REASON_PEER_LOST, migration::Retry::kMayHelp, std::string(host.status().message()))
            .failure();
  }
  if (answer.host || answer.obstacle) inquiries_.erase(vm.name);
  return answer;
}

void RestartInquiries::forget_stale() {
  std::erase_if(inquiries_, [](const auto& entry) { return entry.second.is_stale(); });
  if (!inquiries_.empty()) alarm_.ring_within(kTimeToAnswer);
}

}  // namespace baton::control
