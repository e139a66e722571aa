// What a copy may confirm once an operator has set its journal aside. The events are forged: no host takes part.
#include "tests/simulator/checkers/journal_checker.h"

#include <gmock/gmock.h>

#include "baton/model.pb.h"
#include "control/state/keys.h"
#include "migration/ownership/generations.h"
#include "tests/support/text_format.h"

namespace baton::simulator {
namespace {

using testing::HasSubstr;
using testing::Optional;

model::Snapshot after_inputs(uint64_t count) {
  model::Snapshot state;
  state.sequence = count;
  state.history = 100 + count;
  return state;
}

journal::Entry entry_up_to(const model::Snapshot& state) {
  model::Contents contents;
  contents.set_sequence(state.sequence);
  contents.set_history(state.history);
  journal::Entry entry;
  entry.set_to(state.sequence);
  entry.set_content(contents.SerializeAsString());
  return entry;
}

TEST(JournalChecker, LetsACopyConfirmOnlyWhatItsJournalHeldWhenItWasSetAside) {
  World world{Fleet{}, /*seed=*/1};
  JournalChecker checker{world};
  const Place place{HostName{"a"}, VmName{"vm"}};
  const auto before = parse<cluster::VmRecord>("name: 'vm' owner: 'a' journal: 1 earlier_journals: 0");
  cluster::VmRecord& record = world.records.vms["vm"] = before;
  world.witnesses.tell(&Witness::on_run, place, after_inputs(0), "boot");
  world.witnesses.tell(&Witness::on_input, place, after_inputs(1));
  world.witnesses.tell(&Witness::on_input, place, after_inputs(2));
  const journal::Entry first = entry_up_to(after_inputs(1));
  world.witnesses.tell(&Witness::on_journal, control::keys::journal_name(record), &first);

  migration::return_to_earlier_journal(record);
  world.witnesses.tell(&Witness::on_vm_record, before, record);
  world.witnesses.tell(&Witness::on_confirmed, place, uint64_t{1});
  EXPECT_EQ(world.log.violation(), std::nullopt);
  world.witnesses.tell(&Witness::on_confirmed, place, uint64_t{2});
  EXPECT_THAT(world.log.violation(), Optional(HasSubstr("input 2 was confirmed after journal")));
}

}  // namespace
}  // namespace baton::simulator
