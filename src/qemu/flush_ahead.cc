// A flush that fails is passed over: QEMU has a descriptor of its own, and may have nothing to flush.
#include "qemu/flush_ahead.h"

#include <fcntl.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "base/scheduling.h"

namespace baton::qemu {
namespace {

constexpr Duration kRestBetweenFlushes = 100ms;
// A migration is refused for a lasting cost, so a busy moment of the storage's must not count as one.
constexpr Duration kLastingSpan = 5s;
constexpr size_t kLastingFlushes = 3;
// Longer than any pause's budget.
constexpr Duration kUnknownDelay = 24h;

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

void FlushTimes::on_ended(Time now, Duration cost) {
  began_ = kNever;
  recent_.push_back({now, cost});
  while (are_enough_from(1)) recent_.pop_front();
}

bool FlushTimes::are_enough_from(size_t first) const {
  return recent_.size() >= first + kLastingFlushes && recent_.back().ended - recent_[first].ended >= kLastingSpan;
}

Duration FlushTimes::lasting() const {
  return are_enough_from(0) ? std::ranges::min(recent_, {}, &Flush::cost).cost : Duration{};
}

Duration FlushTimes::delay(Time now) const {
  if (recent_.empty()) return began_ == kNever ? Duration{} : kUnknownDelay;
  return std::max(recent_.back().cost, now - std::min(began_, now)) - lasting();
}

struct FlushAhead::Shared {
  std::mutex mutex;
  FlushTimes times;
};

FlushAhead::FlushAhead(const std::shared_ptr<const std::vector<ImageFile>>& images)
    : shared_(std::make_shared<Shared>()) {
  if (std::ranges::none_of(*images, &ImageFile::is_written)) return;
  shared_->times.on_begun(Time::clock::now());
  std::thread([wanted = std::weak_ptr(shared_), images] {
    set_haste(Haste::kNone);
    for (; const std::shared_ptr<Shared> shared = wanted.lock(); std::this_thread::sleep_for(kRestBetweenFlushes)) {
      std::unique_lock lock(shared->mutex);
      shared->times.on_begun(Time::clock::now());
      lock.unlock();
      const Duration cost = flush(*images);
      lock.lock();
      shared->times.on_ended(Time::clock::now(), cost);
    }
  }).detach();
}

FlushTimes FlushAhead::times() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->times;
}

}  // namespace baton::qemu
