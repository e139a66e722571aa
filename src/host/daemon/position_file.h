// Keeps the store's latest position on the host's disk, so that the host can show a rollback after it restarts.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "baton/cluster.pb.h"

namespace baton::host {

// A thread of its own writes the file, so that a slow disk cannot stretch a pause.
class PositionFile {
 public:
  // Empty if there is none. One that is damaged fails its signature.
  static cluster::StorePosition read(const std::filesystem::path& data_dir);

  explicit PositionFile(const std::filesystem::path& data_dir);
  void keep(const cluster::StorePosition& position);
  // Calls `done`, on the file's own thread, once the latest position is synced. It replaces any that still waits.
  void sync(std::function<void()> done);

 private:
  void write_until(const std::stop_token& stop, const std::filesystem::path& path);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::string latest_;
  bool unwritten_ = false;
  std::function<void()> on_synced_;
  std::jthread writer_;
};

}  // namespace baton::host
