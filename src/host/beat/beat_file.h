// A host's beat: a small file on the shared storage, which changes for as long as the host runs and has no controller.
// It is the second opinion that keeps a sound host's power from being cut (docs/fencing.md).
//
// baton-beat writes it, since that outlives the agent. It also writes it once for each run, to show that it would.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <optional>
#include <sstream>
#include <string>

namespace baton::host {

inline constexpr const char* kBeatsFolder = "beats";

struct BeatFile {
  // This interval gives notice of a reboot. Five such turns are the time that a machine is given to boot.
  static constexpr uint32_t kNoticeMs = 4 * 60 * 1000;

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
