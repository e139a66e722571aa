// Follows the inputs of every copy.
#include "tests/simulator/checkers/journal_checker.h"

namespace baton::simulator {

void JournalChecker::on_run(const Place& place, const model::Snapshot& state, std::string_view from) {
  if (from == "resume") return;
  const uint64_t vm_id = world_.host(place.host).vms().find(place.vm)->vm_id();
  const Copy& copy = copies_[place] = {vm_id, {state.sequence, state.history}};
  if (includes(copy.applied, confirmed_[vm_id])) return;
  world_.log.violate("promise 7", "{} starts {} without some of the {} inputs that it confirmed", place.host.value,
                     place.vm.value, confirmed_[vm_id].sequence);
}

void JournalChecker::on_input(const Place& place, const model::Snapshot& after) {
  Inputs& applied = copies_.at(place).applied;
  parents_[after.history] = applied.history;
  applied = {after.sequence, after.history};
}

void JournalChecker::on_confirmed(const Place& place, uint64_t sequence) {
  const Copy& copy = copies_.at(place);
  const Inputs now = cut_back(copy.applied, sequence);
  Inputs& before = confirmed_[copy.vm_id];
  // The storage's answer may have been slow to reach the copy.
  if (includes(before, now)) return;
  if (includes(now, std::exchange(before, now))) return;
  world_.log.violate("promise 7", "{} confirms input {} of {}, which does not follow those confirmed before",
                     place.host.value, sequence, place.vm.value);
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
