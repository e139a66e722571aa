// Asks other hosts first and the owner last, so that no VM is moved for an outage that all of them share.
#include "control/migrations/stalled_starts.h"

#include "control/migrations/recovery.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr Duration kTimeToAnswer = 1s;
// Mounts come back one after another when their server has restarted.
constexpr Duration kTimeToFollow = 1s;
// If this many cannot reach the storage, the fault is hardly theirs. The owner gives the VM back by itself in the end.
constexpr size_t kMostHostsAsked = 16;

// The two changes with which the owner itself gives a VM back.
bool record_failed_start(cluster::VmRecord& record, const Host& owner, const std::string& reason) {
  return std::ranges::all_of(std::array{cluster::Change::RECOVER, cluster::Change::START_FAILED}, [&](auto kind) {
    cluster::Change change;
    change.set_kind(kind);
    change.set_epoch(record.epoch());
    change.set_reason(reason);
    return migration::apply_change(record, HostName{owner.name}, RunNumber{owner.record.run()}, change);
  });
}

}  // namespace

std::string StalledStarts::obstacle_to(const Vm& vm) const {
  const cluster::VmRecord& record = vm.record;
  if (record.epoch_run() != 0 || !should_run(record) || !record.migration().empty() || record.has_attempt()) return "";
  if (!vm.owner->up() || !context_.is_current(record) || migration::is_down_after_failed_start(record)) return "";
  if (awaits_word_of_copies(record, context_)) return "";
  const cluster::ClaimObstacle* obstacle = reports_.claim_obstacle(vm);
  if (!reports_.is_unclaimed_by_its_owner(vm)) return "";
  return obstacle->has_claimed_by() || obstacle->disk_is_locked() ? "" : obstacle->why();
}

void StalledStarts::steer(const Vm& vm, Course& course) {
  const std::string obstacle = obstacle_to(vm);
  if (obstacle.empty()) return forget(vm.name);
  course.revisit = kLookEvery;
  Inquiry& inquiry = inquiries_[vm.name];
  const Host* host = host_with_storage(wish_to_recover(course.vm, context_), inquiry);
  if (!host || !only_owner_is_cut_off(vm, inquiry)) return;
  cluster::VmRecord record = course.vm;
  if (!record_failed_start(record, *vm.owner, obstacle) || !migration::reassign(record, HostName{host->name})) return;
  course.vm = std::move(record);
  course.vm.set_newly_placed(true);
  context_.renew_notice(course.vm);
  course.placed = host;
  course.notes.emplace_back("vm_reassigned", "to " + host->name);
}

const Host* StalledStarts::host_with_storage(Wish wish, Inquiry& inquiry) {
  for (size_t asked = 0; asked < kMostHostsAsked; ++asked) {
    const Placement::Choice choice = placement_.choose(wish);
    if (!choice.is_sound()) break;
    Probe& probe = inquiry.others[choice.host->name];
    if (!probe) probe = probes_.ask(choice.host->name, wish.vm);
    if (probe->answered && probe->message.error().empty()) return choice.host;
    if (!probe->answered && context_.now() < probe->asked_at + kTimeToAnswer) break;
    wish.excluded.push_back(choice.host->name);
  }
  // In a busy fleet the best host is another at each look.
  for (const auto& [name, probe] : inquiry.others) {
    const Host& host = *context_.fleet.host(name);
    const bool has_storage = probe->answered && probe->message.error().empty();
    if (has_storage && !wish.excludes(host) && placement_.consider(host, wish.need).host) return &host;
  }
  return nullptr;
}

bool StalledStarts::only_owner_is_cut_off(const Vm& vm, Inquiry& inquiry) {
  if (!inquiry.found_at) inquiry.found_at = context_.now();
  if (context_.now() < *inquiry.found_at + kTimeToFollow) return false;
  if (!inquiry.owner) inquiry.owner = probes_.ask(vm.owner->name, vm.name);
  const StorageProbes::Probe& probe = *inquiry.owner;
  return probe.answered ? !probe.message.error().empty() : context_.now() >= probe.asked_at + kTimeToAnswer;
}

}  // namespace baton::control
