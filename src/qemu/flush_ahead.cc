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

Duration flush_file(const ImageFile& disk) {
  if (!disk.is_written()) return {};
  const Descriptor file{::open(disk.lasting_path().c_str(), O_RDONLY | O_CLOEXEC)};
  const Time began = Time::clock::now();
  ::fdatasync(file.get());
  // QEMU flushes a qcow2 image's reference counts before it writes the tables that rest on them.
  return (Time::clock::now() - began) * (disk.is_qcow2() ? 2 : 1);
}

Duration have_qemu_flush(const ImageFile& disk, FlushPort* port) {
  const Time began = Time::clock::now();
  // The pause may have to wait for one of these flushes before its own.
  return port && port->flush() ? 2 * (Time::clock::now() - began) : flush_file(disk);
}

}  // namespace

Duration FlushTimes::expected(Time now) const {
  const Duration so_far = now - std::min(began, now);
  return !last || so_far > 2 * *last + kOverdueAfter ? hypervisor::kUnknownTime : std::max(*last, so_far);
}

struct FlushAhead::Rounds {
  // One for each disk. It returns what it would cost a pause.
  using Flushes = std::vector<std::function<Duration()>>;

  static std::shared_ptr<Rounds> start(const Flushes& flushes, bool needed) {
    auto rounds = std::make_shared<Rounds>();
    rounds->disks.resize(flushes.size());
    rounds->needed.assign(flushes.size(), needed);
    if (flushes.empty()) return rounds;
    std::thread([wanted = std::weak_ptr(rounds), flushes] {
      set_haste(Haste::kNone);
      for (; const std::shared_ptr<Rounds> shared = wanted.lock(); std::this_thread::sleep_for(kRestBetweenFlushes)) {
        shared->flush_all(flushes);
      }
    }).detach();
    return rounds;
  }

  void flush_all(const Flushes& flushes) {
    for (size_t disk = 0; disk < flushes.size(); ++disk) {
      std::unique_lock lock(mutex);
      if (!needed[disk]) continue;
      disks[disk].began = Time::clock::now();
      lock.unlock();
      const Duration cost = flushes[disk]();
      lock.lock();
      disks[disk] = {.last = cost};
    }
  }

  // A flush that does not count is not made either, since the pause could have to wait for it.
  Duration expected(size_t disk, bool counts) {
    const std::lock_guard lock(mutex);
    needed.at(disk) = counts;
    if (counts) return disks[disk].expected(Time::clock::now());
    disks[disk].last.reset();
    return disks[disk].began == kNever ? Duration{} : hypervisor::kUnknownTime;
  }

  std::mutex mutex;
  std::vector<FlushTimes> disks;
  std::vector<bool> needed;
};

FlushAhead::FlushAhead(const std::shared_ptr<const std::vector<ImageFile>>& images, const Disks& disks) {
  Rounds::Flushes by_qemu;
  Rounds::Flushes of_files;
  for (const ImageFile& image : *images) {
    if (!image.is_disk()) continue;
    const std::shared_ptr<const ImageFile> file(images, &image);
    const std::shared_ptr<FlushPort>& port = disks.all().at(by_qemu.size()).flush_port;
    by_qemu.emplace_back([file, port] { return have_qemu_flush(*file, port.get()); });
    of_files.emplace_back([file] { return flush_file(*file); });
  }
  by_qemu_ = Rounds::start(by_qemu, /*needed=*/true);
  of_files_ = Rounds::start(of_files, /*needed=*/false);
}

Duration FlushAhead::expected(const std::vector<bool>& disks) const {
  Duration sum{};
  for (size_t disk = 0; disk < disks.size(); ++disk) {
    sum += std::max(by_qemu_->expected(disk, /*counts=*/true), of_files_->expected(disk, disks[disk]));
  }
  return sum;
}

}  // namespace baton::qemu
