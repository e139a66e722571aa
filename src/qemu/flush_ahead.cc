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

Duration flush(const std::vector<ImageFile>& images) {
  Duration cost{};
  for (const ImageFile& image : images) {
    if (!image.is_written()) continue;
    const Descriptor file{::open(image.lasting_path().c_str(), O_RDONLY | O_CLOEXEC)};
    const Time began = Time::clock::now();
    ::fdatasync(file.get());
    // QEMU flushes a qcow2 image's reference counts before it writes the tables that rest on them.
    cost += (Time::clock::now() - began) * (image.is_qcow2() ? 2 : 1);
  }
  return cost;
}

}  // namespace

Duration FlushTimes::expected(Time now) const {
  const Duration so_far = now - std::min(began, now);
  return !last || so_far > 2 * *last + kOverdueAfter ? hypervisor::kUnknownTime : std::max(*last, so_far);
}

struct FlushAhead::Shared {
  std::mutex mutex;
  FlushTimes times;
};

FlushAhead::FlushAhead(const std::shared_ptr<const std::vector<ImageFile>>& images)
    : shared_(std::make_shared<Shared>()) {
  if (std::ranges::none_of(*images, &ImageFile::is_written)) {
    shared_->times.last = 0s;
    return;
  }
  std::thread([wanted = std::weak_ptr(shared_), images] {
    set_haste(Haste::kNone);
    for (; const std::shared_ptr<Shared> shared = wanted.lock(); std::this_thread::sleep_for(kRestBetweenFlushes)) {
      std::unique_lock lock(shared->mutex);
      shared->times.began = Time::clock::now();
      lock.unlock();
      const Duration cost = flush(*images);
      lock.lock();
      shared->times = {.last = cost};
    }
  }).detach();
}

FlushTimes FlushAhead::times() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->times;
}

}  // namespace baton::qemu
