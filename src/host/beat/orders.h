// What an agent and baton-beat leave for each other in the run directory.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <fstream>
#include <optional>

#include "host/beat/beat_file.h"
#include "hypervisor/ipc/beat_process.h"

namespace baton::host {

struct BeatOrders {
  // No VM's name starts with a dot.
  static constexpr const char* kFile = ".beat";

  pid_t agent = 0;
  uint64_t run = 0;
  // 0: withdraw the beat, since the host has no power device any more, or has another name.
  uint32_t interval_ms = 0;
  // On the monotonic clock. If no newer orders have come by then, the host has lost its controller.
  uint64_t beat_from_ms = 0;
  std::string cluster;
  std::string host;
  std::filesystem::path storage_dir;
  bool gives_notice = false;

  // What the beat says of its interval.
  uint32_t stated_interval_ms() const { return gives_notice ? BeatFile::kNoticeMs : interval_ms; }

  static std::optional<BeatOrders> read(const std::filesystem::path& run_dir) {
    BeatOrders orders;
    std::ifstream file(run_dir / kFile);
    file >> orders.agent >> orders.run >> orders.interval_ms >> orders.beat_from_ms >> orders.cluster >> orders.host >>
        orders.storage_dir;
    orders.gives_notice = orders.interval_ms == BeatFile::kNoticeMs;
    if (orders.gives_notice) file >> orders.interval_ms;
    return file ? std::optional{orders} : std::nullopt;
  }

  bool write(const std::filesystem::path& run_dir) const {
    const std::filesystem::path draft = run_dir / ".beat.draft";
    std::ofstream file(draft);
    file << agent << ' ' << run << ' ' << stated_interval_ms() << ' ' << beat_from_ms << ' ' << cluster << ' ' << host
         << ' ' << storage_dir << ' ' << interval_ms << '\n';
    file.close();
    return file && std::rename(draft.c_str(), (run_dir / kFile).c_str()) == 0;
  }
};

// The newest baton-beat copies into its lock file each beat that the storage has taken.
inline std::optional<BeatFile> last_beat_written(const std::filesystem::path& run_dir) {
  std::string line;
  std::getline(std::ifstream(run_dir / hypervisor::BeatProcess::kLockFile), line);
  return BeatFile::parse(line);
}

}  // namespace baton::host
