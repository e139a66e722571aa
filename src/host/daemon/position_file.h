// Keeps the store's latest position on the host's disk, so that the host can show a rollback after it restarts.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <thread>

#include "base/units.h"
#include "baton/cluster.pb.h"

namespace baton::host {

// Threads of its own write the files, so that a slow disk cannot stretch a pause.
class PositionFile {
 public:
  // Empty if there is none. One that is damaged fails its signature.
  static cluster::StorePosition read(const std::filesystem::path& data_dir);

  explicit PositionFile(const std::filesystem::path& data_dir);
  void keep(const cluster::StorePosition& position);
  // Calls `done`, on another thread, once the latest position is synced, however many tries that takes. It replaces any
  // that still waits.
  void sync(std::function<void()> done) { synced_.hurry(std::move(done)); }

 private:
  class Writer {
   public:
    Writer(const std::filesystem::path& path, bool sync, Duration rest);
    void keep(const std::string& bytes, bool in_new_file);
    // Writes the latest bytes without resting first, and then calls `done`.
    void hurry(std::function<void()> done);

   private:
    void write_until(const std::stop_token& stop, const std::filesystem::path& path, bool sync, Duration rest);

    std::mutex mutex_;
    std::condition_variable_any changed_;
    std::string bytes_;
    bool unwritten_ = false;
    bool needs_new_file_ = false;
    std::function<void()> on_written_;
    std::jthread thread_;
  };

  std::string constant_part_;
  Writer latest_;
  Writer synced_;
};

}  // namespace baton::host
