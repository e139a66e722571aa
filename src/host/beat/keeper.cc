// A lock in the run directory shows whether one runs, whichever agent started it.
#include "host/beat/keeper.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <thread>

#include "base/descriptor.h"
#include "base/log.h"
#include "base/system_error.h"
#include "hypervisor/ipc/spawn.h"

namespace baton::host {
namespace {

// The storage may hang.
constexpr Duration kLongestWaitForNotice = 3s;

}  // namespace

BeatKeeper::BeatKeeper(const HostName& host, std::filesystem::path run_dir, const std::filesystem::path& storage_dir)
    : run_dir_(std::move(run_dir)), orders_{.agent = ::getpid(), .host = host.value, .storage_dir = storage_dir} {
  // So that one which an earlier agent started is told if it is no longer wanted.
  orders_.interval_ms = BeatOrders::read(run_dir_).value_or(BeatOrders{}).interval_ms;
}

void BeatKeeper::on_heartbeat(RunNumber run, const cluster::ControllerHeartbeat& heartbeat) try {
  const Time now = Time::clock::now();
  const Duration period = from_ms(heartbeat.heartbeat_ms());
  const bool is_news = std::exchange(orders_.interval_ms, heartbeat.beat_ms()) != heartbeat.beat_ms();
  if (!is_news && (heartbeat.beat_ms() == 0 || now < next_write_)) return;
  next_write_ = now + period / 4;
  orders_.run = run.value;
  orders_.beat_from_ms = to_ms((now + period * 3 / 2).time_since_epoch());
  orders_.write(run_dir_);
  if (heartbeat.beat_ms() != 0) start_unless_running();
  has_warned_ = false;
} catch (const std::system_error& error) {
  if (!std::exchange(has_warned_, true)) log::warning("cannot keep the host's beat", {{"error", error.what()}});
}

void BeatKeeper::give_notice() try {
  // They may be an earlier agent's.
  std::optional<BeatOrders> orders = BeatOrders::read(run_dir_);
  if (!orders || orders->interval_ms == 0) return;
  const std::filesystem::path awaited = run_dir_ / BeatOrders::kNoticeAwaited;
  std::ofstream{awaited}.close();
  orders->agent = 0;
  orders->beat_from_ms = 0;
  orders->write(run_dir_);
  start_unless_running();
  const Time limit = Time::clock::now() + kLongestWaitForNotice;
  while (std::filesystem::exists(awaited) && Time::clock::now() < limit) std::this_thread::sleep_for(10ms);
} catch (const std::system_error& error) {
  log::warning("cannot give notice in the host's beat", {{"error", error.what()}});
}

void BeatKeeper::start_unless_running() {
  const std::filesystem::path path = run_dir_ / ".beat.lock";
  const Descriptor lock{::open(path.c_str(), O_CREAT | O_RDWR | O_CLOEXEC, 0600)};
  if (!lock) throw_system_error("cannot open " + path.string());
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) return;
  if (process_ != 0) ::waitpid(process_, nullptr, WNOHANG);
  process_ = hypervisor::spawn({.path = std::filesystem::read_symlink("/proc/self/exe").replace_filename("baton-beat"),
                                .arguments = {"--run-dir", run_dir_},
                                .descriptors = {lock.get()},
                                .own_process_group = true});
}

}  // namespace baton::host
