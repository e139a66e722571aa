// It has descriptors of its own, so Linux keeps a write error for QEMU too. Other storage may not, so each is reported.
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

// These errors say that nothing was tried, as when the file could not be opened.
bool may_have_lost_writes(int result) {
  return result != 0 && errno != EBADF && errno != EINVAL && errno != ENOTSUP;
}

Duration flush(const ImageFile& disk, const std::function<void()>& on_error) {
  if (!disk.is_written()) return {};
  Descriptor file{::open(disk.lasting_path().c_str(), O_RDONLY | O_CLOEXEC)};
  const Time began = Time::clock::now();
  if (may_have_lost_writes(::fdatasync(file.get()))) on_error();
  const Duration took = Time::clock::now() - began;
  // A FUSE file system may report a lost write here too.
  if (may_have_lost_writes(::close(file.release()))) on_error();
  // QEMU flushes a qcow2 image's reference counts before it writes the tables that rest on them.
  return took * (disk.is_qcow2() ? 2 : 1);
}

}  // namespace

Duration FlushTimes::expected(Time now) const {
  const Duration so_far = now - std::min(began, now);
  if (!last || so_far > 2 * *last + kOverdueAfter) return hypervisor::kUnknownTime;
  return began == kNever ? *last : std::max({*last, so_far, last_in_all});
}

struct FlushAhead::Shared {
  void flush_all(const std::vector<ImageFile>& images) {
    for (size_t next = 0; const ImageFile& image : images) {
      if (!image.is_disk()) continue;
      const size_t disk = next++;
      std::unique_lock lock(mutex);
      if (held) return;
      if (!chosen.at(disk)) continue;
      const Time began = disks[disk].began = Time::clock::now();
      lock.unlock();
      const Duration cost = flush(image, [&] { report_error(disk); });
      lock.lock();
      disks[disk] = {.last = cost, .last_in_all = Time::clock::now() - began};
    }
  }

  FlushErrors::Report report_error;
  std::mutex mutex;
  bool held = false;
  std::vector<bool> chosen;
  std::vector<FlushTimes> disks;
};

FlushAhead::FlushAhead(const std::shared_ptr<const std::vector<ImageFile>>& images, std::vector<bool> chosen,
                       FlushErrors::Report report_error)
    : shared_(std::make_shared<Shared>()) {
  shared_->report_error = std::move(report_error);
  shared_->chosen = std::move(chosen);
  shared_->disks.resize(std::ranges::count_if(*images, &ImageFile::is_disk));
  if (shared_->disks.empty()) return;
  std::thread([wanted = std::weak_ptr(shared_), images] {
    set_haste(Haste::kNone);
    for (; const std::shared_ptr<Shared> shared = wanted.lock(); std::this_thread::sleep_for(kRestBetweenFlushes)) {
      shared->flush_all(*images);
    }
  }).detach();
}

void FlushAhead::choose(std::vector<bool> disks) {
  const std::lock_guard lock(shared_->mutex);
  shared_->chosen = std::move(disks);
}

void FlushAhead::hold(bool held) {
  const std::lock_guard lock(shared_->mutex);
  shared_->held = held;
}

bool FlushAhead::is_flushing(const std::vector<bool>& disks) const {
  const std::lock_guard lock(shared_->mutex);
  for (size_t disk = 0; disk < disks.size(); ++disk) {
    if (disks[disk] && shared_->disks.at(disk).began != kNever) return true;
  }
  return false;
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
