// Pure functions of a record, and of what a host or an operator says.
#include "migration/ownership/generations.h"

#include <algorithm>

#include "hypervisor/backends.h"
#include "migration/ending.h"
#include "migration/ownership/record.h"
#include "migration/ownership/recovered_guest.h"

namespace baton::migration {
namespace {

constexpr int kForebearsKept = 8;
// A host may say anything.
constexpr uint64_t kLongestNoticeMs = uint64_t{30} * 24 * 3600 * 1000;

cluster::BackedUpGuest describe_guest(const cluster::VmRecord& record) {
  // The newest claim may be from before an earlier recovery. Epochs count on through those.
  cluster::BackedUpGuest guest = record.backed_up();
  guest.clear_spec();
  while (guest.lineages_size() >= kForebearsKept) guest.mutable_lineages()->erase(guest.lineages().begin());
  if (record.has_adopted()) guest.add_lineages(record.adopted().lineage());
  guest.add_lineages(record.lineage());
  // One that has not run since its recovery may lack a lineage that ran in between, and was lost with a store.
  guest.set_has_every_lineage(record.started_epoch() != 0);
  const bool is_stopped = record.power() != cluster::VmRecord::ON;
  // Otherwise it has learned nothing since that recovery.
  if (is_stopped || record.first_epoch() != 0 || record.epoch_run() != 0) guest.set_stopped(is_stopped);
  if (is_stopped || record.first_epoch() != 0) guest.set_epoch(is_stopped ? record.epoch() : record.first_epoch());
  return guest;
}

// Either may be the newer, and the owner may have taken back in that one what the other allows. One that is not known
// is empty, and allows none.
void keep_last_resort_of_both(v1::VmPolicy& policy, const v1::VmPolicy& other) {
  const uint32_t longest_pause_ms = std::min(policy.longest_pause_ms(), other.longest_pause_ms());
  const bool agree = policy.when_stuck() == other.when_stuck() &&
                     (policy.when_stuck() != v1::VmPolicy::PAUSE || longest_pause_ms != 0);
  if (!agree) policy.clear_when_stuck();
  policy.set_longest_pause_ms(agree ? longest_pause_ms : 0);
  const bool restarts = policy.when_stuck() == v1::VmPolicy::RESTART;
  policy.set_restart_notice_ms(
      restarts ? std::max(policy.restart_notice_ms(), std::min(other.restart_notice_ms(), kLongestNoticeMs)) : 0);
}

// That of the record which it describes.
uint64_t lineage_of(const cluster::BackedUpGuest& guest) {
  return guest.lineages().empty() ? 0 : *guest.lineages().rbegin();
}

bool is_later(const cluster::BackedUpGuest& one, const cluster::BackedUpGuest& other) {
  if (lineage_of(one) == lineage_of(other)) return one.epoch() > other.epoch();
  return std::ranges::count(other.lineages(), lineage_of(one)) == 0 &&
         std::ranges::count(one.lineages(), lineage_of(other)) > 0;
}

}  // namespace

bool is_current(const cluster::VmRecord& record, const cluster::StorePosition& present) {
  return record.generation() == present.generation();
}

void make_current(cluster::VmRecord& record, const cluster::StorePosition& present, uint64_t lineage) {
  discard_attempts(record);
  record.set_generation(present.generation());
  record.set_timeline(present.timeline());
  // A simulated VM keeps its earlier lineages, so that its host can mark their journals as superseded.
  cluster::BackedUpGuest earlier = describe_guest(record);
  record.clear_backed_up();
  if (record.lineage() != 0 && hypervisor::has_journal(record.spec()))
    record.mutable_backed_up()->mutable_lineages()->Swap(earlier.mutable_lineages());
  record.set_lineage(lineage);
  record.clear_adopted();
  record.clear_forebears();
  record.clear_newly_placed();
  record.clear_doubted_after();
  record.clear_missing_in();
  record.clear_owners_policy();
  record.clear_later_stop();
  record.clear_chosen_host();
  record.clear_started_epoch();
  record.clear_started_from();
  record.clear_arrival_levels();
  record.clear_epoch_run();
  record.clear_running_run();
}

void recover_from_backup(cluster::VmRecord& record, const cluster::StorePosition& present, uint64_t lineage,
                         bool hosts_heed_backup) {
  if (has_old_journal(record)) record.clear_start_failures();
  // An operator may have stopped it since.
  call_off_shutdown(record);
  record.clear_shutdown_epoch();
  if (record.has_policy()) keep_last_resort_of_both(*record.mutable_policy(), record.owners_policy());
  cluster::BackedUpGuest guest = describe_guest(record);
  const cluster::BackedUpGuest later_stop = record.later_stop();
  make_current(record, present, lineage);
  if (!hypervisor::is_real_guest(record.spec())) return;
  // The guest may have been stopped or started since the backup. Only the storage can say.
  record.clear_first_epoch();
  if (guest.stopped()) record.set_power(hosts_heed_backup ? cluster::VmRecord::ON : cluster::VmRecord::OFF);
  *guest.mutable_spec() = record.spec();
  *record.mutable_backed_up() = std::move(guest);
  if (later_stop.stopped()) *record.mutable_later_stop() = later_stop;
}

void mark_missing(cluster::VmRecord& record, uint64_t generation, const v1::VmPolicy* owners_policy) {
  if (record.missing_in() == generation) return;
  record.set_missing_in(generation);
  record.clear_owners_policy();
  if (!owners_policy || record.policy().when_stuck() == v1::VmPolicy::WAIT) return;
  keep_last_resort_of_both(*record.mutable_owners_policy() = record.policy(), *owners_policy);
}

bool loses_last_resort(const cluster::VmRecord& record) {
  v1::VmPolicy policy = record.policy();
  keep_last_resort_of_both(policy, record.owners_policy());
  return policy.when_stuck() != record.policy().when_stuck();
}

std::optional<cluster::BackedUpGuest> stop_in(const cluster::VmRecord& record) {
  if (record.power() == cluster::VmRecord::ON || is_asked_to_shut_down(record)) return std::nullopt;
  return describe_guest(record);
}

bool may_lack_stop(const cluster::VmRecord& record, const cluster::BackedUpGuest& stop) {
  const bool is_on = record.power() == cluster::VmRecord::ON;
  if (record.lineage() != lineage_of(stop)) return is_on && is_as_recovered(record) && record.epoch_run() == 0;
  // A start raises `first_epoch` to the epoch.
  return (is_on ? record.first_epoch() : record.epoch()) < stop.epoch();
}

bool add_later_stop(cluster::VmRecord& record, const cluster::BackedUpGuest& stop) {
  const cluster::BackedUpGuest backup = describe_guest(record);
  const bool is_the_same = backup.stopped() && lineage_of(backup) == lineage_of(stop) && backup.epoch() == stop.epoch();
  if (is_the_same || is_later(backup, stop)) return false;
  // The record may have one from an earlier restore, or from another controller.
  const cluster::BackedUpGuest& rival = record.later_stop();
  if (rival.stopped() && !is_later(backup, rival) && !is_later(stop, rival)) return false;
  *record.mutable_later_stop() = stop;
  return true;
}

bool has_old_journal(const cluster::VmRecord& record) {
  return record.generation() == 0 && record.chosen_host().empty() && is_down_after_failed_start(record);
}

void discard_attempts(cluster::VmRecord& record) {
  if (record.has_attempt()) {
    *record.mutable_ending() = failed_ending(v1::REASON_PEER_LOST, Retry::kMayHelp, "the store was restored");
  }
  // It would be taken for the ending of whichever attempt turns out to be the last.
  if (record.has_ending()) record.mutable_ending()->clear_never_granted();
  record.clear_attempt();
  record.clear_leftovers();
  record.clear_fallback();
  call_off_shutdown(record);
  // The guest may still be shutting down.
  const uint64_t asked = record.shutdown_epoch();
  withdraw_restart(record);
  record.set_shutdown_epoch(asked);
}

bool describes(const cluster::VmRecord& record, const std::string& host, const cluster::Copy& copy) {
  const cluster::AdoptedCopy& adopted = record.adopted();
  const bool is_adopted =
      adopted.host() == host && adopted.lineage() == copy.lineage() && adopted.epoch() == copy.epoch();
  return copy.vm_id() == record.id() && (copy.lineage() == record.lineage() || is_adopted);
}

bool is_same_copy(const cluster::Copy& one, const cluster::Copy& other) {
  return one.lineage() == other.lineage() && one.epoch() == other.epoch();
}

bool descends_from(const cluster::Copy& copy, const cluster::Copy& other) {
  if (copy.lineage() == other.lineage()) return copy.epoch() > other.epoch();
  return std::ranges::any_of(copy.forebears(), [&](const journal::Forebear& forebear) {
    return forebear.lineage() == other.lineage() && forebear.epoch() >= other.epoch();
  });
}

bool may_adopt(const cluster::VmRecord& record, const cluster::StorePosition& present, const std::string& host,
               const cluster::Copy& copy) {
  if (is_current(record, present) || copy.silent() || copy.vm_id() != record.id()) return false;
  // A choice that has come back with an old store may have been carried out, and the VM given up since.
  if (!record.chosen_host().empty() && record.timeline() == present.timeline()) return record.chosen_host() == host;
  // A record keeps these numbers for good, and later copies count on from them. Those must still be fit to be listed.
  if (std::max(copy.epoch(), copy.newest_attempt()) >= UINT64_MAX / 4) return false;
  // Adopting a copy would end it, and the operator may have deleted this record in order to keep that copy.
  if (record.deleting() && !(host == record.owner() && describes(record, host, copy))) return false;
  // A copy that was given up may have a successor that runs. So may one whose host was fenced wrongly.
  return !copy.given_up() && !(describes(record, host, copy) && copy.epoch() < record.epoch());
}

void adopt(cluster::VmRecord& record, const std::string& host, uint64_t run, const cluster::Copy& copy) {
  record.mutable_adopted()->set_host(host);
  record.mutable_adopted()->set_lineage(copy.lineage());
  record.mutable_adopted()->set_epoch(copy.epoch());
  record.mutable_adopted()->set_run(run);
  *record.mutable_forebears() = copy.forebears();
  if (record.forebears_size() >= kForebearsKept) record.mutable_forebears()->DeleteSubrange(0, 1);
  journal::Forebear& forebear = *record.add_forebears();
  forebear.set_lineage(copy.lineage());
  forebear.set_epoch(copy.epoch());
  // An operator may have changed a guest's spec since the backup.
  if (hypervisor::is_real_guest(copy.spec())) *record.mutable_spec() = copy.spec();
  record.set_owner(host);
  record.set_epoch(copy.epoch());
  record.set_epoch_run(run);
  record.set_started_epoch(copy.epoch());
  // It may have been booted since the backup, so its host marks it again.
  if (record.has_mark()) record.mutable_mark()->clear_is_open();
  record.set_running_run(copy.given_up() ? 0 : run);
  record.set_first_epoch(std::min(record.first_epoch(), copy.epoch() - 1));
  record.set_last_attempt(std::max(record.last_attempt(), copy.newest_attempt()));
  record.clear_start_failures();
  // Any order to stop may have been for an earlier process.
  record.set_power(cluster::VmRecord::ON);
  if (!is_asked_to_shut_down(record)) record.clear_shutdown_epoch();
  if (record.has_policy()) keep_last_resort_of_both(*record.mutable_policy(), copy.policy());
  record.add_earlier_journals(record.journal());
  record.set_journal(std::ranges::max(record.earlier_journals()) + 1);
}

void choose_copy(cluster::VmRecord& record, const cluster::StorePosition& present, const std::string& host) {
  record.clear_generation();
  record.clear_missing_in();
  record.set_timeline(present.timeline());
  record.set_chosen_host(host);
  record.set_deleting(false);
  record.set_owner(host);
}

void return_to_earlier_journal(cluster::VmRecord& record) {
  auto& earlier = *record.mutable_earlier_journals();
  std::rotate(earlier.begin(), earlier.end() - 1, earlier.end());
  record.set_journal(std::exchange(earlier[0], record.journal()));
  record.set_epoch(record.epoch() + 1);
  record.clear_forebears();
  record.clear_epoch_run();
  record.clear_running_run();
}

}  // namespace baton::migration
