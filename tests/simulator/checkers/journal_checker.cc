// Follows the inputs of every copy, and the end of every journal.
#include "tests/simulator/checkers/journal_checker.h"

#include "baton/model.pb.h"
#include "control/state/keys.h"
#include "storage/journal_mark.h"

namespace baton::simulator {

void JournalChecker::on_run(const Place& place, const model::Snapshot& state, std::string_view from) {
  if (from == "resume") return;
  const Inputs inputs{state.sequence, state.history};
  copies_[place] = {.applied = inputs, .confirmed = inputs};
  if (from != "migration") check_against_mark(place, inputs.sequence);
  if (from == "migration" || includes(inputs, owed_[place.vm])) return;
  // The name may have been given out again while this process's host was unknown to the store.
  const auto record = world_.records.vms.find(place.vm.value);
  const uint64_t vm_id = world_.host(place.host).vms().find(place.vm)->vm_id();
  if (record != world_.records.vms.end() && record->second.id() != vm_id) return;
  world_.log.violate("promise 7", "{} starts {} without some of the {} inputs that it confirmed", place.host.value,
                     place.vm.value, owed_[place.vm].sequence);
}

// The store may have gone back again since it ordered this start, and its record then says nothing of it.
void JournalChecker::check_against_mark(const Place& place, uint64_t sequence) {
  const cluster::VmRecord* record = record_of(place);
  const uint64_t confirmed = record ? confirmed_under_[storage::MarkFiles(place.vm, *record).mark] : 0;
  if (sequence >= confirmed) return;
  world_.log.violate("promise 6",
                     "{} starts {} with {} inputs of the {} that it confirmed, and nobody has accepted that",
                     place.host.value, place.vm.value, sequence, confirmed);
}

const cluster::VmRecord* JournalChecker::record_of(const Place& place) const {
  const auto record = world_.records.vms.find(place.vm.value);
  if (std::ranges::count(world_.hosts, place.host, &Host::name) == 0) return nullptr;
  const model::Process* process = world_.host(place.host).vms().find(place.vm);
  const bool is_its_own = record != world_.records.vms.end() && process && place.host.is(record->second.owner()) &&
                          record->second.id() == process->vm_id() && record->second.epoch() == process->epoch();
  return is_its_own ? &record->second : nullptr;
}

void JournalChecker::on_input(const Place& place, const model::Snapshot& after) {
  Inputs& applied = copies_.at(place).applied;
  parents_[after.history] = applied.history;
  applied = {after.sequence, after.history};
}

void JournalChecker::on_confirmed(const Place& place, uint64_t sequence) {
  Copy& copy = copies_.at(place);
  const Inputs confirmed = cut_back(copy.applied, sequence);
  if (sequence > copy.confirmed.sequence) copy.confirmed = confirmed;
  if (!copy.set_aside.empty()) {
    if (includes(ends_[copy.set_aside], confirmed)) return;
    return world_.log.violate("promise 7", "input {} was confirmed after journal {} was set aside without it", sequence,
                              copy.set_aside);
  }
  const auto record = world_.records.vms.find(place.vm.value);
  if (record == world_.records.vms.end() || !place.host.is(record->second.owner())) return;
  if (sequence > owed_[place.vm].sequence) owed_[place.vm] = confirmed;
  if (!record_of(place)) return;
  uint64_t& most = confirmed_under_[storage::MarkFiles(place.vm, record->second).mark];
  most = std::max(most, sequence);
}

void JournalChecker::on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) {
  const VmName vm{after.name()};
  const bool is_new_lineage = before.lineage() != after.lineage();
  if (is_new_lineage || before.timeline() != after.timeline() || before.journal() != after.journal()) owed_.erase(vm);
  const auto owners = copies_.find({HostName{before.owner()}, vm});
  if (!is_new_lineage && before.journal() != after.journal() && owners != copies_.end() &&
      owners->second.set_aside.empty()) {
    owners->second.set_aside = control::keys::journal_name(before);
  }
  const auto adopted = copies_.find({HostName{after.adopted().host()}, vm});
  if (!is_new_lineage || before.name().empty() || adopted == copies_.end()) return;
  owed_[vm] = adopted->second.confirmed;
  adopted->second.set_aside.clear();
}

void JournalChecker::on_journal(const std::string& journal, const journal::Entry* entry) {
  const auto record = world_.records.vms.find(journal.substr(0, journal.find('/')));
  if (!entry) {
    if (record == world_.records.vms.end()) return void(ends_.erase(journal));
    return world_.log.violate("promise 7", "journal {} was erased, but its VM was not", journal);
  }
  if (record == world_.records.vms.end() || control::keys::journal_name(record->second) != journal) {
    return world_.log.violate("promise 7", "journal {} was written, although it is not its VM's present one", journal);
  }
  note_end(journal, *entry);
}

void JournalChecker::on_disks_swapped() {
  ends_.clear();
  owed_.clear();
  for (auto& [place, copy] : copies_) copy.set_aside.clear();
  for (const auto& [key, stored] : world_.store.entries()) {
    journal::Entry entry;
    if (key.starts_with(control::keys::kJournal) && entry.ParseFromString(stored.value))
      note_end(journal_of(key), entry);
  }
}

void JournalChecker::note_end(const std::string& journal, const journal::Entry& entry) {
  model::Contents contents;
  const bool is_readable = contents.ParseFromString(entry.content()) && contents.sequence() == entry.to();
  const Inputs end{contents.sequence(), contents.history()};
  const Inputs before = std::exchange(ends_[journal], end);
  if (is_readable && includes(end, before)) return;
  world_.log.violate("promise 7", "journal {} held {} inputs, and was overwritten", journal, before.sequence);
}

JournalChecker::Inputs JournalChecker::cut_back(Inputs inputs, uint64_t sequence) const {
  for (; inputs.sequence > sequence; --inputs.sequence) inputs.history = parents_.at(inputs.history);
  return inputs;
}

bool JournalChecker::includes(Inputs longer, Inputs shorter) const {
  if (shorter.sequence == 0) return true;
  return longer.sequence >= shorter.sequence && cut_back(longer, shorter.sequence).history == shorter.history;
}

}  // namespace baton::simulator
