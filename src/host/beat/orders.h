// What an agent leaves in its run directory for baton-beat, with each heartbeat of its controller.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <fstream>
#include <optional>

namespace baton::host {

struct BeatOrders {
  // No VM's name starts with a dot.
  static constexpr const char* kFile = ".beat";
  // An agent that stops creates this, and baton-beat removes it once it has given notice.
  static constexpr const char* kNoticeAwaited = ".beat.notice";

  // 0: it was stopped on purpose.
  pid_t agent = 0;
  uint64_t run = 0;
  // 0: the host has no power device any more.
  uint32_t interval_ms = 0;
  // On the monotonic clock. If no newer orders have come by then, the host has lost its controller.
  uint64_t beat_from_ms = 0;
  std::string cluster;
  std::string host;
  std::filesystem::path storage_dir;

  static std::optional<BeatOrders> read(const std::filesystem::path& run_dir) {
    BeatOrders orders;
    std::ifstream file(run_dir / kFile);
    file >> orders.agent >> orders.run >> orders.interval_ms >> orders.beat_from_ms >> orders.cluster >> orders.host >>
        orders.storage_dir;
    return file ? std::optional{orders} : std::nullopt;
  }

  // Throws std::system_error.
  void write(const std::filesystem::path& run_dir) const {
    const std::filesystem::path draft = run_dir / ".beat.draft";
    std::ofstream file;
    file.exceptions(std::ios::failbit | std::ios::badbit);
    file.open(draft);
    file << agent << ' ' << run << ' ' << interval_ms << ' ' << beat_from_ms << ' ' << cluster << ' ' << host << ' '
         << storage_dir << '\n';
    file.close();
    std::filesystem::rename(draft, run_dir / kFile);
  }
};

}  // namespace baton::host
