// A flush that fails is passed over: QEMU has a descriptor of its own, and may have nothing to flush.
#include "qemu/flush_ahead.h"

#include <fcntl.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "base/scheduling.h"
#include "hypervisor/backends.h"

namespace baton::qemu {
namespace {

constexpr Duration kRestBetweenFlushes = 100ms;
constexpr Duration kOverdueAfter = 500ms;

Duration flush(const ImageFile& disk, FlushPort* port) {
  if (!disk.is_written()) return {};
  const Descriptor file{::open(disk.lasting_path().c_str(), O_RDONLY | O_CLOEXEC)};
  const Time began = Time::clock::now();
  ::fdatasync(file.get());
  const Time synced = Time::clock::now();
  if (!port) return synced - began;
  port->flush();
  // QEMU syncs a qcow2 image twice: its reference counts, and then the tables that rest on them. And the pause may have
  // to wait for one of these flushes before its own.
  return 2 * std::max(synced - began, Time::clock::now() - synced);
}

}  // namespace

Duration FlushTimes::expected(Time now) const {
  const Duration so_far = now - std::min(began, now);
  return !last || so_far > 2 * *last + kOverdueAfter ? hypervisor::kUnknownTime : std::max(*last, so_far);
}

struct FlushAhead::Shared {
  void flush_all(const std::vector<ImageFile>& images) {
    for (auto times = disks.begin(); const ImageFile& image : images) {
      if (!image.is_disk()) continue;
      std::unique_lock lock(mutex);
      times->began = Time::clock::now();
      lock.unlock();
      const Duration cost = flush(image, ports[times - disks.begin()].get());
      lock.lock();
      *times++ = {.last = cost};
    }
  }

  std::vector<std::shared_ptr<FlushPort>> ports;
  std::mutex mutex;
  std::vector<FlushTimes> disks;
};

FlushAhead::FlushAhead(const std::shared_ptr<const std::vector<ImageFile>>& images, const Disks& disks)
    : shared_(std::make_shared<Shared>()) {
  for (const Disks::Disk& disk : disks.all()) shared_->ports.push_back(disk.flush_port);
  shared_->disks.resize(shared_->ports.size());
  if (shared_->disks.empty()) return;
  std::thread([wanted = std::weak_ptr(shared_), images] {
    set_haste(Haste::kNone);
    for (; const std::shared_ptr<Shared> shared = wanted.lock(); std::this_thread::sleep_for(kRestBetweenFlushes)) {
      shared->flush_all(*images);
    }
  }).detach();
}

Duration FlushAhead::expected(const std::vector<bool>& disks) const {
  const std::lock_guard lock(shared_->mutex);
  Duration sum{};
  for (size_t disk = 0; disk < disks.size(); ++disk) {
    if (disks[disk]) sum += shared_->disks.at(disk).expected(Time::clock::now());
  }
  return sum;
}

}  // namespace baton::qemu
