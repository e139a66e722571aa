// A journal entry or a machine state, even one with a good checksum, is either refused or can be run.
#include "base/check.h"
#include "simulation/vm/base/hash.h"
#include "simulation/vm/state/journal.h"
#include "simulation/vm/state/vm_state.h"
#include "tests/fuzz/small_vm.h"

namespace baton::sim::fuzzing {
namespace {

const FoldRules kRules(small_vm());

// A fuzzer would seldom find a fold of the right shape, so what is missing is taken from the one at boot.
void complete(wire::Fold& fold) {
  if (fold.slots().empty()) *fold.mutable_slots() = kRules.at_boot().slots();
  if (fold.devices().empty()) *fold.mutable_devices() = kRules.at_boot().devices();
}

void run(uint64_t step, wire::Fold fold) {
  VmState state(small_vm(), Keeping::kDigestOnly);
  state.boot();
  state.become(step, fold);
  for (const auto kind : {wire::Input::REGROW, wire::Input::SHRINK_BULK, wire::Input::SHRINK_INITIAL}) {
    wire::Input input = make_input(kind, 0, 600);
    input.set_step(step);
    kRules.add(fold, input);
    state.become(step, fold);
  }
}

void as_journal_entry(wire::JournalEntry content) {
  google::protobuf::RepeatedPtrField<journal::Entry> entries;
  journal::Entry& entry = *entries.Add();
  entry.set_compacts(content.has_fold());
  if (content.has_fold()) complete(*content.mutable_fold());
  entry.set_to(content.fold().sequence() + content.inputs_size());
  entry.set_content(pack(content));
  try {
    const wire::Fold fold = replay_journal(kRules, entries);
    run(fold.step(), fold);
  } catch (const std::runtime_error&) {
    // Refused.
  }
}

void as_machine_state(wire::Handover point) {
  complete(*point.mutable_fold());
  if (kRules.accepts(point)) run(point.step(), point.fold());
}

}  // namespace
}  // namespace baton::sim::fuzzing

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  using namespace baton::sim;
  const std::string text(reinterpret_cast<const char*>(bytes), size);
  if (wire::JournalEntry entry; entry.ParseFromString(text)) fuzzing::as_journal_entry(entry);
  if (wire::Handover point; point.ParseFromString(text)) fuzzing::as_machine_state(point);
  if (const auto input = input_from_text(text)) {
    BATON_CHECK(input_from_text(to_text(*input))->value() == input->value());
  }
  return 0;
}
