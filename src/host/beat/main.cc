// baton-beat: writes the host's beat (beat_file.h). It never ends without a successor, unless it has withdrawn the
// beat.
#include <sys/stat.h>

#include <csignal>

#include "base/units.h"
#include "base/version.h"
#include "host/beat/beat_file.h"
#include "host/beat/orders.h"
#include "hypervisor/ipc/run_folder.h"
#include "storage/folder/folder.h"

namespace baton::host {
namespace {

namespace fs = std::filesystem;
using hypervisor::BeatProcess;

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
  const std::string text = beat.text();
  folder.overwrite(BeatFile::path_of(orders.host), text);
  std::ignore = ::pwrite(BeatProcess::kLockFd, text.data(), text.size(), 0);
  return true;
} catch (const std::exception&) {
  // The agent reports a storage that fails.
  return false;
}

bool has_successor() {
  struct stat lock {};
  return ::fstat(BeatProcess::kLockFd, &lock) == 0 && lock.st_nlink == 0;
}

class Beater {
 public:
  explicit Beater(fs::path run_dir) : run_dir_(std::move(run_dir)) {}

  // The machine may be going down, though its guests may run until it has. Newer orders show that it is not.
  void on_signal() { signalled_under_ = orders_.beat_from_ms; }

  // Returns whether to go on.
  bool look() {
    const std::optional<BeatOrders> latest = BeatOrders::read(run_dir_);
    const uint64_t now_ms = to_ms(Time::clock::now().time_since_epoch());
    // Without its run directory it cannot see the VMs.
    if (!latest) {
      write({.stamp = now_ms});
      return false;
    }
    orders_ = *latest;
    orders_.gives_notice |= signalled_under_ == orders_.beat_from_ms;
    // The next agent may lack the mount that this process has.
    if (has_successor() && (!can_write_ || last_beat_written(run_dir_))) return false;
    if (orders_.interval_ms == 0) return !write({.stamp = now_ms});

    const bool has_controller = now_ms < orders_.beat_from_ms;
    beating_since_ms_ = has_controller ? UINT64_MAX : std::min(beating_since_ms_, now_ms);
    BeatFile beat{orders_.run, orders_.stated_interval_ms(), now_ms};
    bool is_due = beat.run != last_.run || beat.interval_ms != (has_controller ? last_.interval_ms : last_ordered_ms_);
    if (!has_controller && !orders_.gives_notice)
      beat.interval_ms = BeatFile::slowed(beat.interval_ms, now_ms - beating_since_ms_);
    if (!has_controller && now_ms >= last_.stamp + (orders_.gives_notice ? orders_.interval_ms : last_.interval_ms)) {
      const Life vms = liveliest_vm(run_dir_);
      if (vms == Life::kGone && life_of(orders_.agent) == Life::kGone) return !write({.stamp = now_ms});
      is_due |= vms != Life::kStopped;
    }
    if (is_due && write(beat)) last_ordered_ms_ = orders_.stated_interval_ms();
    return true;
  }

 private:
  bool write(const BeatFile& beat) {
    can_write_ = write_beat(orders_, beat);
    if (can_write_) last_ = beat;
    return can_write_;
  }

  const fs::path run_dir_;
  BeatOrders orders_;
  BeatFile last_;
  // The interval that it would have stated, had it not slowed.
  uint32_t last_ordered_ms_ = 0;
  uint64_t beating_since_ms_ = UINT64_MAX;
  bool can_write_ = false;
  // The `beat_from_ms` of the orders that it had at the last signal.
  std::optional<uint64_t> signalled_under_;
};

void keep_beating(const fs::path& run_dir) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) ::sigaddset(&signals, signal);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const timespec rest{.tv_nsec = kLookEvery.count()};
  for (Beater beater(run_dir); beater.look();) {
    if (::sigtimedwait(&signals, nullptr, &rest) == SIGTERM) beater.on_signal();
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
  baton::host::keep_beating(argv[2]);
}
