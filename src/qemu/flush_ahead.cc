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

Duration flush(const ImageFile& disk) {
  if (!disk.is_written()) return {};
  const Descriptor file{::open(disk.lasting_path().c_str(), O_RDONLY | O_CLOEXEC)};
  const Time began = Time::clock::now();
  ::fdatasync(file.get());
  // QEMU flushes a qcow2 image's reference counts before it writes the tables that rest on them.
  return (Time::clock::now() - began) * (disk.is_qcow2() ? 2 : 1);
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
      const Duration cost = flush(image);
      lock.lock();
      *times++ = {.last = cost};
    }
  }

  std::mutex mutex;
  std::vector<FlushTimes> disks;
};

FlushAhead::FlushAhead(const std::shared_ptr<const std::vector<ImageFile>>& images)
    : shared_(std::make_shared<Shared>()) {
  shared_->disks.resize(std::ranges::count_if(*images, &ImageFile::is_disk));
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
