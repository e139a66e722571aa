// Writes the orders, and learns from baton-beat's lock file what has reached the storage.
#include "host/beat/keeper.h"

#include <fcntl.h>

#include <thread>

#include "base/descriptor.h"
#include "base/log.h"
#include "base/system_error.h"

namespace baton::host {
namespace {

namespace fs = std::filesystem;
using hypervisor::BeatProcess;

// The storage may hang.
constexpr Duration kLongestWaitForNotice = 3s;

}  // namespace

BeatKeeper::BeatKeeper(HostName host, fs::path run_dir, const fs::path& storage_dir)
    : host_(std::move(host)), run_dir_(std::move(run_dir)), process_(run_dir_) {
  const std::optional<BeatOrders> earlier = BeatOrders::read(run_dir_);
  has_beat_ = earlier.has_value();
  orders_ = earlier.value_or(BeatOrders{.host = host_.value});
  orders_.agent = ::getpid();
  orders_.beat_from_ms = 0;
  orders_.gives_notice = false;
  orders_.storage_dir = storage_dir;
  if (orders_.host != host_.value) orders_.interval_ms = 0;
  // An earlier agent's baton-beat may have mounts that are gone, so each agent starts its own, with a new lock.
  std::error_code ignored;
  fs::remove(run_dir_ / BeatProcess::kLockFile, ignored);
  keep();
}

void BeatKeeper::set_cluster(const ClusterId& cluster) {
  // A former name's beat on another cluster's storage is out of reach.
  if (std::exchange(orders_.cluster, cluster.value) != cluster.value) orders_.host = host_.value;
}

void BeatKeeper::on_heartbeat(RunNumber run, const cluster::ControllerHeartbeat& heartbeat) {
  if (orders_.host != host_.value) return;
  const Time now = Time::clock::now();
  const Duration period = from_ms(heartbeat.heartbeat_ms());
  const bool is_news = std::exchange(orders_.interval_ms, heartbeat.beat_ms()) != heartbeat.beat_ms();
  if (!is_news && (heartbeat.beat_ms() == 0 || now < next_write_)) return;
  next_write_ = now + period / 4;
  orders_.run = run.value;
  orders_.beat_from_ms = to_ms((now + period * 3 / 2).time_since_epoch());
  has_beat_ = true;
  orders_are_written_ = false;
  keep();
}

void BeatKeeper::keep() try {
  if (!has_beat_) return;
  const fs::path lock = run_dir_ / BeatProcess::kLockFile;
  if (const auto last = orders_.interval_ms == 0 ? last_beat_written(run_dir_) : std::nullopt; last && last->run == 0) {
    fs::remove(lock);
    fs::remove(run_dir_ / BeatOrders::kFile);
    has_beat_ = false;
    orders_.host = host_.value;
    return;
  }
  // In a run directory that is full, the earlier orders still make a beat.
  if (!orders_are_written_) orders_are_written_ = orders_.write(run_dir_);
  if (!Descriptor{::open(lock.c_str(), O_CREAT | O_RDWR | O_CLOEXEC, 0600)})
    throw_system_error("cannot open " + lock.string());
  process_.start_if_missing();
  if (!orders_are_written_) throw_system_error("cannot write to " + run_dir_.string(), EIO);
  has_warned_ = false;
} catch (const std::system_error& error) {
  if (!std::exchange(has_warned_, true)) log::warning("cannot keep the host's beat", {{"error", error.what()}});
}

void BeatKeeper::give_notice() {
  if (orders_.interval_ms == 0) return;
  orders_.gives_notice = true;
  orders_are_written_ = false;
  keep();
  for (const Time limit = Time::clock::now() + kLongestWaitForNotice; Time::clock::now() < limit;) {
    if (last_beat_written(run_dir_).value_or(BeatFile{}).interval_ms == BeatFile::kNoticeMs) return;
    std::this_thread::sleep_for(10ms);
  }
  log::warning("the storage has not taken the beat's notice, so a slow reboot may have the host's power cut");
}

}  // namespace baton::host
