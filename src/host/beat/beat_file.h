// A host's beat: a small file on the shared storage, which changes for as long as the host runs and has no controller.
// It is the second opinion that keeps a sound host's power from being cut (docs/fencing.md).
//
// baton-beat writes it, since that outlives the agent. It also writes it once for each run, to show that it would.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <sstream>
#include <string>

namespace baton::host {

inline constexpr const char* kBeatsFolder = "beats";

struct BeatFile {
  // This interval gives notice of a reboot. Five such turns are the time that a machine is given to boot.
  static constexpr uint32_t kNoticeMs = 4 * 60 * 1000;

  // While the controllers are down, every host beats. So the beat slows as it goes on, and says so: whoever reads it
  // waits for five of the stated intervals. That makes a host's fence later by a third of the time that it has beaten.
  static uint32_t slowed(uint32_t interval_ms, uint64_t beaten_for_ms) {
    constexpr uint64_t kBeatsInTheTimeSoFar = 16;
    constexpr uint64_t kSlowestMs = 60 * 1000;
    return std::max<uint32_t>(interval_ms, std::min(beaten_for_ms / kBeatsInTheTimeSoFar, kSlowestMs));
  }

  // 0: the beat is withdrawn, so that its standing still shows nothing.
  uint64_t run = 0;
  uint32_t interval_ms = 0;
  uint64_t stamp = 0;

  static std::string path_of(const std::string& host) { return fmt::format("{}/{}.beat", kBeatsFolder, host); }
  static std::optional<BeatFile> parse(const std::string& text) {
    BeatFile beat;
    return std::istringstream(text) >> beat.run >> beat.interval_ms >> beat.stamp ? std::optional{beat} : std::nullopt;
  }
  // Always of the same size.
  std::string text() const { return fmt::format("{:020} {:010} {:020}\n", run, interval_ms, stamp); }
};

}  // namespace baton::host
