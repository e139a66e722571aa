// The file is overwritten in place, and synced only when a controller asks. A sync from every host for every message
// would cost far more than it is worth. A file that a power cut has torn costs the host its vote, and nothing else.
#include "host/daemon/position_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "base/descriptor.h"
#include "base/log.h"
#include "base/units.h"

namespace baton::host {
namespace {

// No VM's name starts with a dot.
constexpr const char* kName = ".store-position";
constexpr Duration kRestBetweenWrites = 50ms;

bool sync_folder(const std::filesystem::path& path) {
  const Descriptor folder{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  return folder && ::fsync(folder.get()) == 0;
}

}  // namespace

cluster::StorePosition PositionFile::read(const std::filesystem::path& data_dir) {
  std::ifstream file(data_dir / kName, std::ios::binary);
  cluster::StorePosition position;
  return position.ParseFromIstream(&file) ? position : cluster::StorePosition{};
}

PositionFile::PositionFile(const std::filesystem::path& data_dir)
    : writer_([this, path = data_dir / kName](const std::stop_token& stop) { write_until(stop, path); }) {}

void PositionFile::keep(const cluster::StorePosition& position) {
  const std::scoped_lock lock(mutex_);
  latest_ = position.SerializeAsString();
  if (!std::exchange(unwritten_, true)) changed_.notify_one();
}

void PositionFile::sync(std::function<void()> done) {
  const std::scoped_lock lock(mutex_);
  on_synced_ = std::move(done);
  unwritten_ = true;
  changed_.notify_one();
}

void PositionFile::write_until(const std::stop_token& stop, const std::filesystem::path& path) {
  bool was_written = true;
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return unwritten_; })) {
    const std::string bytes = latest_;
    const std::function<void()> on_synced = std::exchange(on_synced_, nullptr);
    unwritten_ = false;
    lock.unlock();
    const Descriptor file{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600)};
    const bool written = file && ::write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes) &&
                         ::ftruncate(file.get(), std::ssize(bytes)) == 0 &&
                         (!on_synced || (::fdatasync(file.get()) == 0 && sync_folder(path.parent_path())));
    if (written && on_synced) on_synced();
    if (std::exchange(was_written, written) && !written) {
      log::warning("cannot keep the store's position, by which this host would show a rollback; repair the disk",
                   {{"file", path.string()}});
    }
    std::this_thread::sleep_for(kRestBetweenWrites);
    lock.lock();
  }
}

}  // namespace baton::host
