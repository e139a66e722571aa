// What a controller does with a spec's backend: it checks the settings, and keeps a journal only for a simulated guest.
#include <absl/strings/escaping.h>

#include "control/state/journal.h"
#include "control/state/keys.h"
#include "hypervisor/backends.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

class BackendTest : public Rig {
 protected:
  BackendTest() {
    start_controller();
    for (const char* name : {"a", "b"}) add_host(name, {.backends = {"simulated", "other"}});
  }

  std::string refusal_of(const std::string& spec) {
    const auto answer = call(&Api::create_vm, "name: 'vm' spec { memory_bytes: 4096 " + spec + " }");
    EXPECT_THAT(answer, Fails(absl::StatusCode::kInvalidArgument));
    return std::string(answer.status().message());
  }

  std::vector<std::string> journal_keys() const {
    std::vector<std::string> found;
    for (const auto& [key, stored] : store.entries()) {
      for (const std::string& prefix : {keys::kEpoch, keys::kLength, keys::kJournal}) {
        if (key.starts_with(prefix)) found.push_back(key);
      }
    }
    return found;
  }

  // Its host appends, and it is then moved and recovered.
  void use_vm(const std::string& backend) {
    add_vm("vm", "a", parse<v1::VmSpec>("memory_bytes: 4096 backend: '" + backend + "'"));
    host("a").send(parse<cluster::HostMessage>(fmt::format(
        "append {{ vm: 'vm' append {{ epoch: {} entry {{ to: 1 content: 'x' }} }} }}", record("vm").epoch())));
    migrate("vm");
    complete("vm");
    ASSERT_EQ(record("vm").owner(), "b");
    const uint64_t epoch = record("vm").epoch();
    host("b").change("vm", cluster::Change::RECOVER);
    wait(20ms);
    ASSERT_EQ(record("vm").epoch(), epoch + 1);
  }
};

TEST_F(BackendTest, ASpecThatTheFirstReleaseEncodedIsASimulatedVmAndIsKeptWhole) {
  const std::string encoded = absl::HexStringToBytes(
      "08802012970108021202613118032004280530013a750900000000000020401100000000000022401900000000000024402235080c10"
      "0219000000000000f03f200d290000000000002c40310000000000002e4039000000000000304041000000000000314048012a180812"
      "10011900000000000033402100000000000034402815310000000000002640410000000000001840490000000000001c401a28080711"
      "000000000000d03f19000000000000004021000000000000e03f29000000000000f03f3001");
  v1::VmSpec spec;
  ASSERT_TRUE(spec.ParseFromString(encoded));
  const auto meant = parse<v1::VmSpec>(R"(
      memory_bytes: 4096
      behaviour { seed: 7 zero_fraction: 0.25 dirty_bytes_per_s: 2 hot_fraction: 0.5 page_skew: 1 packed: true }
      devices {
        count: 2 model: 'a1' initial_bytes: 3 state_bytes: 4 final_bytes: 5 can_regrow: true stop_ms: 6 resume_ms: 7
        behaviour {
          load_ms: 8 load_bytes_per_s: 9 dirty_bytes_per_s: 10 bulk_load_bytes_per_s: 11
          regrow { bytes: 12 on: PAUSE chance: 1 times: 13 first_ms: 14 every_ms: 15 stagger_ms: 16 jitter_ms: 17
                   device_driven: true }
          shrink { bytes: 18 initial: true first_ms: 19 every_ms: 20 times: 21 }
        }
      })");
  EXPECT_EQ(spec.DebugString(), meant.DebugString());
  EXPECT_EQ(hypervisor::backend_of(spec), "simulated");
  add_vm("vm", "a", spec);
  EXPECT_EQ(call(&Api::get_vm, named("vm"))->spec().SerializeAsString(), encoded);
}

TEST_F(BackendTest, SettingsAreCheckedByTheirOwnBackend) {
  EXPECT_THAT(refusal_of("behaviour { zero_fraction: 2 }"), HasSubstr("zero_fraction"));
  EXPECT_THAT(refusal_of("backend: 'simulated' behaviour { zero_fraction: 2 }"), HasSubstr("zero_fraction"));
  EXPECT_THAT(refusal_of("backend: 'other' behaviour { seed: 1 }"), HasSubstr("only for the backend"));
  EXPECT_THAT(refusal_of("backend: '../other'"), HasSubstr("a backend name must be"));
}

TEST_F(BackendTest, ASimulatedVmHasAJournalUntilItIsDeleted) {
  use_vm("simulated");
  EXPECT_EQ(journal_keys().size(), 3);
  ASSERT_TRUE(call(&Api::delete_vm, named("vm")).ok());
  wait(1s);
  EXPECT_THAT(journal_keys(), IsEmpty());
}

TEST_F(BackendTest, AnotherBackendsVmMovesAndRecoversWithNoJournalEvenIfItsHostAppends) {
  use_vm("other");
  EXPECT_THAT(journal_keys(), IsEmpty());
}

TEST(Journal, AddsNothingToATransactionForABackendThatHasNone) {
  const auto operations = [](const std::string& backend) {
    const auto record = parse<cluster::VmRecord>("name: 'vm' epoch: 1 spec { backend: '" + backend + "' }");
    const auto entry = parse<journal::Entry>("to: 1 compacts: true");
    std::array<store::Transaction, 5> each;
    Journal::on_record_change(each[0], {}, record);
    Journal(record).on_claim(each[1], entry);
    Journal(record).on_recovery(each[2]);
    Journal(record).on_adoption(each[3], entry);
    Journal(record).on_deletion(each[4]);
    std::vector<size_t> counts;
    for (const auto& one : each) {
      counts.push_back(one.conditions.size() + one.puts.size() + one.erases.size() + one.reads.size());
    }
    return counts;
  };
  EXPECT_THAT(operations("other"), ::testing::Each(0));
  EXPECT_THAT(operations(""), ::testing::Each(::testing::Gt(0)));
}

}  // namespace
}  // namespace baton::control
