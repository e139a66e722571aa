// Judges the guest by what it writes to its console.
#include "tests/qemu/qemu_host.h"

#include <fstream>

namespace baton::qemu {

bool has_qemu_10() {
  static const bool kHas = std::system("qemu-system-x86_64 --version | grep -Eq 'version [0-9]{2}'") == 0;
  return kHas;
}

QemuHost::QemuHost(sim::testing::World& world, const std::string& name)
    : TestHost(world, name, {{"qemu", BATON_QEMU_PROGRAM}}), world_(world) {
  std::filesystem::create_directories(options().data_dir / "images");
  std::filesystem::copy_file(BATON_TEST_GUEST, options().data_dir / "images/guest");
}

QemuHost::Facts QemuHost::facts() {
  const bool running = count_events("run") > count_events("stop");
  if (running) {
    await_a_pass();
  } else {
    const std::string before = console();
    world_.run_for(50ms);
    EXPECT_EQ(console(), before);
  }
  return {.running = running};
}

::testing::AssertionResult QemuHost::matches_reference(const v1::VmSpec& /*spec*/) {
  await_a_pass();
  return ::testing::AssertionResult(console().ends_with('.')) << "the guest found a wrong page";
}

std::string QemuHost::console() const {
  std::ifstream file(options().data_dir / (contract::kVm.value + ".console"));
  return {std::istreambuf_iterator(file), {}};
}

void QemuHost::await_a_pass() {
  const size_t before = console().size();
  world_.run_until([&] { return console().size() >= before + 2; });
}

}  // namespace baton::qemu
