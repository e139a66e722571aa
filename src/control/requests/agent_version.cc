// Compares major and minor versions. A patch release changes no message.
#include "control/requests/agent_version.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

namespace baton::control {
namespace {

using Release = std::pair<uint32_t, uint32_t>;

constexpr Release kOldestServed{0, 1};
constexpr Release kRestartsSince{0, 2};

// 0.0 if the text is no version.
Release release_of(const std::string& version) {
  const std::vector<std::string> parts = absl::StrSplit(version, '.');
  Release release;
  const bool parsed =
      parts.size() >= 2 && absl::SimpleAtoi(parts[0], &release.first) && absl::SimpleAtoi(parts[1], &release.second);
  return parsed ? release : Release{};
}

}  // namespace

absl::Status check_agent_version(const cluster::Hello& hello, const std::string& own) {
  const v1::HostSpec& spec = hello.spec();
  // An agent of 0.1.0 names no version, but says that it syncs. Nor does a legacy peer of another make name one.
  if (spec.version().empty() && (hello.syncs_position() || spec.protocol() == v1::PROTOCOL_LEGACY)) {
    return absl::OkStatus();
  }
  const Release release = release_of(spec.version());
  if (release < kOldestServed) {
    return absl::FailedPreconditionError(fmt::format(
        "the agent of host {} is older than version {}.{}, the oldest that this controller serves; upgrade it",
        spec.name(), kOldestServed.first, kOldestServed.second));
  }
  if (release <= release_of(own)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the agent of host {} has version {}.{}, and this controller only {}; upgrade the controllers first",
                  spec.name(), release.first, release.second, own));
}

bool restarts_vms(const v1::HostSpec& host) {
  return release_of(host.version()) >= kRestartsSince;
}

}  // namespace baton::control
