// Which CPU a new guest gets, and which hosts it then needs.
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using ::testing::HasSubstr;

class CpuTest : public Rig {
 protected:
  CpuTest() { start_controller(); }

  void add_qemu_host(const std::string& name, const std::string& pool, const std::vector<std::string>& features) {
    PuppetHost& added = add_host(name, {.backends = {"simulated", "qemu"}});
    for (const char* feature : {"accelerator:kvm", "machine:pc-q35-10.0", "cpu:qemu64"})
      added.spec.add_features(feature);
    for (const std::string& feature : features) added.spec.add_features(feature);
    (*added.spec.mutable_labels())["pool"] = pool;
    added.restart();
    wait(3s);
  }

  // Its model, or why it was refused.
  std::string create(const std::string& name, const std::string& on, const std::string& settings = "") {
    const std::string spec = "memory_bytes: 16777216 backend: 'qemu' qemu { kernel: 'k' " + settings + " }";
    const auto answer = call(&Api::create_vm, named(name) + "host: '" + on + "' spec { " + spec + " }");
    wait(1s);
    return answer.ok() ? record(name).spec().qemu().cpu_model() : std::string(answer.status().message());
  }
};

TEST_F(CpuTest, ANewGuestHasVersion2OfTheInstructionSetWhereItsHostDoes) {
  add_qemu_host("new", "p", {"cpu:Nehalem", "cpu:Haswell"});
  add_qemu_host("ancient", "p", {});
  EXPECT_EQ(create("a", "new"), "Nehalem");
  EXPECT_EQ(create("b", "ancient"), "");
  EXPECT_EQ(create("c", "new", "cpu_model: 'qemu64'"), "qemu64");
}

TEST_F(CpuTest, TheBestIsTheNewestThatAllOfItsPoolHave) {
  add_qemu_host("a", "p", {"cpu:Nehalem", "cpu:Haswell", "cpu:Haswell-v2", "cpu:Haswell-v4", "cpu:Icelake-Server"});
  add_qemu_host("b", "p", {"cpu:Nehalem", "cpu:Haswell", "cpu:Haswell-v2", "cpu:EPYC"});
  add_qemu_host("c", "q", {"cpu:Nehalem"});
  (*add_host("simulates").spec.mutable_labels())["pool"] = "p";
  host("simulates").restart();
  wait(3s);
  EXPECT_EQ(create("one", "a", "cpu_model: 'best'"), "Haswell-v2");
  EXPECT_EQ(create("two", "c", "cpu_model: 'best'"), "Nehalem");
}

TEST_F(CpuTest, AGuestGoesOnlyWhereItsFlagsAreOffered) {
  add_qemu_host("a", "p", {});
  EXPECT_THAT(create("vm", "", "cpu_flags: '+tsc_adjust'"), HasSubstr("cpu-flag:tsc-adjust"));
  add_qemu_host("b", "p", {"cpu-flag:tsc-adjust"});
  EXPECT_EQ(create("vm", "", "cpu_flags: '+tsc_adjust'"), "");
  EXPECT_EQ(record("vm").owner(), "b");
}

}  // namespace
}  // namespace baton::control
