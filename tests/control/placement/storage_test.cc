// A VM stays on its storage, and a host keeps its storage while its VMs need that.
#include "control/state/keys.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using testing::HasSubstr;

class StorageTest : public Rig {
 protected:
  void SetUp() override {
    start_controllers(2);
    for (const char* name : {"a", "b"}) add_host(name, {.backends = {"simulated", "qemu"}});
    finds("a", "id: 'first'");
    add_vm("db", "a");
  }
  void finds(const std::string& name, const std::string& storage) {
    host(name).send(parse<cluster::HostMessage>("storage_found { " + storage + " }"));
    wait(1s);
  }
  v1::HostStorage storage_of(const std::string& name) { return call(&Api::get_host, named(name))->storage(); }
  void restart(const std::string& name) {
    host(name).reports_storage = true;
    host(name).restart();
    wait(3s);
  }
};

TEST_F(StorageTest, AFencedHostsVmWaitsForAHostThatIsKnownToHaveItsStorage) {
  finds("b", "id: 'second'");
  fence("a");
  wait(3s);
  EXPECT_THAT(call(&Api::get_vm, named("db"))->waiting_for(), HasSubstr("must stay on storage first"));
  finds("b", "id: 'first'");
  EXPECT_EQ(record("db").owner(), "b");
}

TEST_F(StorageTest, ItsMarkSoonRisesAgainThoughFewOfItsGuestsCanRaiseIt) {
  add_host("c", {.slots = 100, .backends = {"qemu"}});
  for (const char* feature : {"machine:pc-q35-10.0", "cpu:qemu64"}) host("c").spec.add_features(feature);
  host("c").restart();
  wait(3s);
  finds("c", "id: 'first'");
  for (int i = 10; i < 70; ++i) {
    const std::string disk = fmt::format("qemu {{ disks {{ image: '{}.raw' }} }}", i);
    add_vm(fmt::format("guest-{}", i), "c", parse<v1::VmSpec>("backend: 'qemu' memory_bytes: 67108864 " + disk));
    host("c").change(fmt::format("guest-{}", i), cluster::Change::STARTED);
  }
  const auto mark = [this] {
    const auto entry = store.entries().find(keys::kStorageMark + "first");
    return entry == store.entries().end() ? 0 : std::stoi(entry->second.value);
  };
  for (const char* able : {"guest-50", "guest-20", "guest-65"}) {
    host("c").raise_marks = {able};
    const int before = mark();
    wait(9s);
    EXPECT_GT(mark(), before) << able;
  }
}

TEST_F(StorageTest, AHostThatHasRestartedIsNotTakenToHaveTheStorageThatItHad) {
  finds("b", "id: 'first'");
  restart("b");
  fence("a");
  wait(3s);
  EXPECT_EQ(record("db").owner(), "a");
  finds("b", "id: 'first'");
  EXPECT_EQ(record("db").owner(), "b");
}

TEST_F(StorageTest, AnAgentThatDoesNotSayIsTakenToHaveTheSameOne) {
  fence("a");
  wait(3s);
  EXPECT_EQ(record("db").owner(), "b");
}

TEST_F(StorageTest, AnAttemptIsWithdrawnFromAHostThatTurnsOutToHaveAnother) {
  restart("b");
  migrate("db");
  ASSERT_TRUE(record("db").has_attempt());
  finds("b", "id: 'second'");
  EXPECT_FALSE(record("db").has_attempt());
}

TEST_F(StorageTest, AHostWhoseVmIsDownKeepsItsStorage) {
  for (const auto kind : {cluster::Change::STARTED, cluster::Change::STOPPED}) {
    host("a").change("db", kind);
    wait(1s);
  }
  finds("a", "id: 'second'");
  EXPECT_EQ(storage_of("a").id(), "first");
  EXPECT_THAT(storage_of("a").refusal(), HasSubstr("is storage second"));
  finds("a", "id: 'first'");
  EXPECT_EQ(storage_of("a").refusal(), "");
}

TEST_F(StorageTest, NewVmsAreSpreadOverHostsThatDifferInTheirStorage) {
  finds("b", "id: 'second'");
  std::map<std::string, int> vms{{"a", 1}};
  for (int i = 0; i < 5; ++i)
    ++vms[call(&Api::create_vm, fmt::format("name: 'new-{}' spec {{ memory_bytes: 1048576 }}", i))->host()];
  EXPECT_THAT(vms, testing::ElementsAre(testing::Pair("a", 3), testing::Pair("b", 3)));
}

TEST_F(StorageTest, ACopyTakesTheOriginalsPlaceOnceEveryHostOfThatIsFenced) {
  host("a").go_silent();
  finds("b", "id: 'first' refusal: 'a copy' is_copy: true");
  wait(30s);
  const auto is_still_a_copy = [this] {
    host("b").send(parse<cluster::HostMessage>("storage_found { id: 'first' } registration: 1"));
    wait(1s);
    return storage_of("b").is_copy();
  };
  EXPECT_TRUE(is_still_a_copy());
  fence("a");
  EXPECT_FALSE(is_still_a_copy());
}

TEST_F(StorageTest, AHostWhoseMountIsRefusedKeepsItsVmsAndIsGivenNoOther) {
  finds("a", "id: 'first' refusal: 'it is soft'");
  finds("b", "id: 'first' refusal: 'it is soft'");
  const auto created = call(&Api::create_vm, "name: 'new' spec { memory_bytes: 1048576 }");
  EXPECT_THAT(std::string(created.status().message()), HasSubstr("it is soft"));
  EXPECT_EQ(call(&Api::get_vm, named("db"))->state(), v1::Vm::RUNNING);
  finds("b", "id: 'first'");
  migrate("db");
  EXPECT_EQ(record("db").attempt().destination(), "b");
}

}  // namespace
}  // namespace baton::control
