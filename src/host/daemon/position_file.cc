// Each position replaces the file whole. A sync from every host for every message would cost too much, so a power cut
// can leave that file empty. A second file, which is synced, follows it within a second.
#include "host/daemon/position_file.h"

#include <xxhash.h>

#include <algorithm>

#include "base/log.h"
#include "hypervisor/disk/disk.h"

namespace baton::host {
namespace {

using hypervisor::Disk;
using hypervisor::Replacement;

// No VM's name starts with a dot.
constexpr const char* kName = ".store-position";
constexpr const char* kSyncedName = ".store-position.synced";
constexpr Duration kRestBetweenWrites = 50ms;
constexpr Duration kSyncWithin = 1s;

// A checksum comes before the position. This makes it a fixed64 of field 2047. An earlier version keeps that as an
// unknown field, and writes it after each later position, where it means nothing.
constexpr std::string_view kChecksumTag = "\xf9\x7f";
constexpr int kChecksumField = 2047;

std::string with_checksum(const std::string& bytes) {
  const uint64_t hash = XXH3_64bits(bytes.data(), bytes.size());
  return std::string(kChecksumTag).append(reinterpret_cast<const char*>(&hash), sizeof hash).append(bytes);
}

// All but what changes with each write to the store.
std::string constant_part(cluster::StorePosition position) {
  position.clear_revision();
  position.clear_signature();
  return position.SerializeAsString();
}

cluster::StorePosition parse(const std::string& stored) {
  const size_t start = std::min(stored.size(), kChecksumTag.size() + sizeof(uint64_t));
  if (stored.starts_with(kChecksumTag) && with_checksum(stored.substr(start)) != stored) return {};
  cluster::StorePosition position;
  if (!position.ParseFromString(stored)) return {};
  position.GetReflection()->MutableUnknownFields(&position)->DeleteByNumber(kChecksumField);
  return position;
}

}  // namespace

cluster::StorePosition PositionFile::read(const std::filesystem::path& data_dir) {
  Disk disk;
  const cluster::StorePosition latest = parse(disk.read_small_file(data_dir / kName));
  const cluster::StorePosition synced = parse(disk.read_small_file(data_dir / kSyncedName));
  // A power cut or a full disk can leave the first behind the second, which a controller may be relying on.
  const bool behind = latest.generation() == synced.generation()
                          ? latest.revision() < synced.revision()
                          : std::ranges::count(synced.earlier_generations(), latest.generation()) > 0;
  return latest.timeline() == 0 || behind ? synced : latest;
}

PositionFile::PositionFile(const std::filesystem::path& data_dir)
    : latest_(data_dir / kName, /*sync=*/false, kRestBetweenWrites),
      synced_(data_dir / kSyncedName, /*sync=*/true, kSyncWithin) {}

void PositionFile::keep(const cluster::StorePosition& position) {
  const std::string bytes = with_checksum(position.SerializeAsString());
  // A power cut may bring back any of a file's contents, and read() can order those only by their revisions.
  const std::string before = std::exchange(constant_part_, constant_part(position));
  latest_.keep(bytes, /*in_new_file=*/before != constant_part_);
  synced_.keep(bytes, /*in_new_file=*/false);
}

PositionFile::Writer::Writer(const std::filesystem::path& path, bool sync, Duration rest)
    : thread_([=, this](const std::stop_token& stop) { write_until(stop, path, sync, rest); }) {}

void PositionFile::Writer::keep(const std::string& bytes, bool in_new_file) {
  const std::scoped_lock lock(mutex_);
  bytes_ = bytes;
  needs_new_file_ |= in_new_file;
  if (!std::exchange(unwritten_, true)) changed_.notify_one();
}

void PositionFile::Writer::hurry(std::function<void()> done) {
  const std::scoped_lock lock(mutex_);
  on_written_ = std::move(done);
  unwritten_ = true;
  changed_.notify_one();
}

void PositionFile::Writer::write_until(const std::stop_token& stop, const std::filesystem::path& path, bool sync,
                                       Duration rest) {
  Disk disk;
  bool was_written = true;
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return unwritten_; })) {
    const std::string bytes = bytes_;
    std::function<void()> on_written = std::exchange(on_written_, nullptr);
    unwritten_ = false;
    const bool in_new_file = std::exchange(needs_new_file_, false);
    lock.unlock();
    const Replacement unsynced = in_new_file ? Replacement::kNewFile : Replacement::kExchange;
    const bool written = disk.replace(path, bytes, sync ? Replacement::kSyncedExchange : unsynced);
    if (written && on_written) on_written();
    if (std::exchange(was_written, written) && !written) {
      log::warning("cannot keep the store's position, by which this host would show a rollback; repair the disk",
                   {{"file", path.string()}});
    }
    lock.lock();
    needs_new_file_ |= in_new_file && !written;
    changed_.wait_for(lock, stop, rest, [this] { return on_written_ != nullptr; });
    // A controller asks only once.
    if (!written && on_written && !on_written_ && !stop.stop_requested()) {
      on_written_ = std::move(on_written);
      unwritten_ = true;
    }
  }
}

}  // namespace baton::host
