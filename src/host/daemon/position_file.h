// Keeps the store's latest position on the host's disk, so that the host can show a rollback after it restarts.
#pragma once

#include <condition_variable>
#include <filesystem>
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

 private:
  class Writer {
   public:
    Writer(const std::filesystem::path& path, bool sync, Duration rest);
    void keep(const std::string& bytes);

   private:
    void write_until(const std::stop_token& stop, const std::filesystem::path& path, bool sync, Duration rest);

    std::mutex mutex_;
    std::condition_variable_any changed_;
    std::string unwritten_;
    std::jthread thread_;
  };

  Writer latest_;
  Writer synced_;
};

}  // namespace baton::host
