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

volatile std::sig_atomic_t was_signalled = 0;

bool exists(pid_t process) {
  std::string status;
  if (!std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), status)) return false;
  const char state = status.at(status.rfind(')') + 2);
  return state != 'Z' && state != 'X';
}

// To test a VM's lock would be to take it for a moment, which could keep the agent from starting that VM.
bool has_vms(const fs::path& run_dir) {
  std::error_code error;
  for (fs::directory_iterator entry(run_dir, error), end; entry != end; entry.increment(error)) {
    if (const auto pid = hypervisor::RunFolder(entry->path()).noted_pid(); pid && exists(*pid)) return true;
  }
  return false;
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
  std::optional<uint64_t> signalled_in_run;
  for (BeatOrders orders;; std::this_thread::sleep_for(kLookEvery)) {
    const std::optional<BeatOrders> latest = BeatOrders::read(run_dir);
    orders = latest.value_or(orders);
    const uint64_t now_ms = to_ms(Time::clock::now().time_since_epoch());
    // A beat of no run is no evidence that the host has stopped.
    if (!latest || orders.interval_ms == 0) return void(write_beat(orders, {.stamp = now_ms}));
    if (was_signalled) {
      was_signalled = 0;
      signalled_in_run = orders.run;
    }
    const bool is_due = now_ms >= std::max(orders.beat_from_ms, last.stamp + orders.interval_ms);
    const bool is_last = is_due && !exists(orders.agent) && !has_vms(run_dir);
    const bool gives_notice = is_last || orders.agent == 0 || signalled_in_run == orders.run;
    const BeatFile beat{orders.run, gives_notice ? 0 : orders.interval_ms, now_ms};
    if (!is_due && beat.run == last.run && beat.interval_ms == last.interval_ms) continue;
    if (!write_beat(orders, beat)) continue;
    last = beat;
    if (std::error_code error; gives_notice) fs::remove(run_dir / BeatOrders::kNoticeAwaited, error);
    if (is_last) return;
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
  // The machine may be going down. Until it does, its VMs may run, so the beat goes on.
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) std::signal(signal, [](int) { baton::host::was_signalled = 1; });
  baton::host::keep_beating(argv[2]);
}
