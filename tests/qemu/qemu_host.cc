// Judges the guest by what it writes to its console.
#include "tests/qemu/qemu_host.h"

#include <sys/stat.h>

#include <fstream>

namespace baton::qemu {

bool has_qemu_10() {
  static const bool kHas = std::system("qemu-system-x86_64 --version | grep -Eq 'version [0-9]{2}'") == 0;
  return kHas;
}

QemuHost::QemuHost(sim::testing::World& world, const std::string& name)
    : TestHost(world, name, {{"qemu", BATON_QEMU_PROGRAM}},
               {{"qemu",
                 {"--image-dir", world.folder / "images", "--feature=machine:pc-q35-10.0",
                  "--feature=machine:pc-q35-7.2", "--feature=cpu:qemu64"}}}),
      world_(world) {
  if (std::filesystem::create_directory(world.folder / "images")) {
    std::filesystem::copy_file(BATON_TEST_GUEST, world.folder / "images/guest");
  }
}

QemuHost::Facts QemuHost::facts() {
  const bool running = count_events("run") > count_events("halted");
  if (running) {
    await_a_pass();
  } else {
    const std::string before = console();
    world_.run_for(50ms);
    EXPECT_EQ(console(), before);
  }
  Facts facts{.running = running};
  for (const nlohmann::json& event : sim::testing::read_events(world_.history, "throttled")) {
    if (event["host"] == options().host.value) facts.throttle_percent = event["percent"];
  }
  return facts;
}

::testing::AssertionResult QemuHost::matches_reference(const v1::VmSpec& /*spec*/) {
  await_a_pass();
  return ::testing::AssertionResult(console().ends_with('.')) << "the guest found a wrong page";
}

pid_t QemuHost::qemus_pid() const {
  pid_t qemu = 0;
  std::ifstream(in_proc("task") / std::to_string(pid()) / "children") >> qemu;
  if (qemu == 0) throw std::runtime_error("there is no QEMU");
  return qemu;
}

char QemuHost::vcpu_state() const {
  for (const auto& thread : std::filesystem::directory_iterator("/proc/" + std::to_string(qemus_pid()) + "/task")) {
    std::string line;
    std::getline(std::ifstream(thread.path() / "stat"), line);
    if (const size_t name_ends = line.find("/TCG) "); name_ends != std::string::npos) return line.at(name_ends + 6);
  }
  throw std::runtime_error("QEMU has no vCPU");
}

Bytes QemuHost::allocated_memory() const {
  struct stat status {};
  EXPECT_EQ(::stat(memory_file().c_str(), &status), 0);
  return Bytes{S_BLKSIZE} * status.st_blocks;
}

void QemuHost::write_behind_qemus_back(Bytes address) const {
  std::fstream(memory_file()).seekp(static_cast<std::streamoff>(address.count())) << "missed";
}

void QemuHost::have_guest_write_one_page() {
  await_a_pass();
  write_behind_qemus_back(24_MiB);
  world_.run_until([this] { return console().ends_with('1'); });
}

void QemuHost::withdraw_request() const {
  std::fstream(memory_file()).seekp(static_cast<std::streamoff>((24_MiB).count())) << std::string(8, '\0');
}

std::filesystem::path QemuHost::memory_file() const {
  for (const auto& descriptor : std::filesystem::directory_iterator(in_proc("fd"))) {
    std::error_code closed;
    if (read_symlink(descriptor, closed).string().starts_with("/memfd:guest-memory")) return descriptor;
  }
  throw std::runtime_error("the guest's memory is not in a file");
}

std::string QemuHost::console() const {
  std::ifstream file(options().run_dir / contract::kVm.value / "console.log");
  return {std::istreambuf_iterator(file), {}};
}

void QemuHost::await_a_pass() {
  const size_t before = console().size();
  world_.run_until([&] { return console().size() >= before + 2; });
}

}  // namespace baton::qemu
