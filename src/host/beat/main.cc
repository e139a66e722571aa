// baton-beat: writes the host's beat (beat_file.h). It ends once the host has neither an agent nor a VM.
#include <csignal>
#include <thread>

#include "base/units.h"
#include "base/version.h"
#include "host/beat/beat_file.h"
#include "host/beat/orders.h"
#include "hypervisor/ipc/run_folder.h"
#include "storage/folder/folder.h"

namespace baton::host {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLookEvery = 250ms;

enum class Life { kGone, kStopped, kRunning };

Life life_of(pid_t process) {
  std::string status;
  if (!std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), status)) return Life::kGone;
  const char state = status.at(status.rfind(')') + 2);
  return state == 'Z' || state == 'X' ? Life::kGone : state == 'T' ? Life::kStopped : Life::kRunning;
}

// A real guest runs in QEMU, which goes on while the VM's first process is stopped. They share a process group.
Life life_of_vm(pid_t leader) {
  if (const Life life = life_of(leader); life != Life::kStopped) return life;
  std::error_code error;
  for (fs::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    pid_t process = 0;
    std::istringstream(entry->path().filename().string()) >> process;
    if (process > 0 && ::getpgid(process) == leader && life_of(process) == Life::kRunning) return Life::kRunning;
  }
  return Life::kStopped;
}

// To test a VM's lock would be to take it for a moment, which could keep the agent from starting that VM.
Life liveliest_vm(const fs::path& run_dir) {
  Life liveliest = Life::kGone;
  std::error_code error;
  for (fs::directory_iterator entry(run_dir, error), end; entry != end && liveliest != Life::kRunning;
       entry.increment(error)) {
    if (const auto pid = hypervisor::RunFolder(entry->path()).noted_pid())
      liveliest = std::max(liveliest, life_of_vm(*pid));
  }
  return liveliest;
}

bool write_beat(const BeatOrders& orders, const BeatFile& beat) try {
  const storage::Folder folder(orders.storage_dir);
  folder.require(ClusterId{orders.cluster});
  folder.overwrite(BeatFile::path_of(orders.host), beat.text());
  return true;
} catch (const std::exception&) {
  // The agent reports a storage that fails.
  return false;
}

void keep_beating(const fs::path& run_dir) {
  BeatFile last;
  for (BeatOrders orders;; std::this_thread::sleep_for(kLookEvery)) {
    const std::optional<BeatOrders> latest = BeatOrders::read(run_dir);
    orders = latest.value_or(orders);
    const uint64_t now_ms = to_ms(Time::clock::now().time_since_epoch());
    // Without its run directory it cannot see the VMs. A beat of no run is no evidence that they have stopped.
    if (!latest || orders.interval_ms == 0) return void(write_beat(orders, {.stamp = now_ms}));
    bool is_due = last.run != orders.run || last.interval_ms != orders.interval_ms;
    if (now_ms >= std::max(orders.beat_from_ms, last.stamp + orders.interval_ms)) {
      const Life vms = liveliest_vm(run_dir);
      if (vms == Life::kGone && life_of(orders.agent) == Life::kGone) return;
      is_due |= vms == Life::kRunning;
    }
    const BeatFile beat{orders.run, orders.interval_ms, now_ms};
    if (is_due && write_beat(orders, beat)) last = beat;
  }
}

}  // namespace
}  // namespace baton::host

int main(int argc, char** argv) {
  baton::answer_version_flag("baton-beat", argc, argv);
  if (argc != 3 || std::string_view(argv[1]) != "--run-dir") {
    std::fputs("baton-beat is a part of a host, which baton-host starts. See `baton fencing --help`.\n", stderr);
    return 2;
  }
  // If it ended before the VMs did, their host could lose its power.
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) std::signal(signal, SIG_IGN);
  baton::host::keep_beating(argv[2]);
}
