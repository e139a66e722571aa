// Compares major and minor versions. A patch release changes no message.
#include "control/requests/agent_version.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

namespace baton::control {
namespace {

using Release = std::pair<uint32_t, uint32_t>;

constexpr Release kOldestServed{0, 3};

// 0.0 if the text is no version.
Release release_of(const std::string& version) {
  const std::vector<std::string> parts = absl::StrSplit(version, '.');
  Release release;
  const bool parsed =
      parts.size() >= 2 && absl::SimpleAtoi(parts[0], &release.first) && absl::SimpleAtoi(parts[1], &release.second);
  return parsed ? release : Release{};
}

Release release_of(const cluster::Hello& hello) {
  const Release named = release_of(hello.spec().version());
  // The programs of 0.3.0 call themselves 0.2.0.
  return named == Release{0, 2} && hello.heeds_backed_up() ? Release{0, 3} : named;
}

}  // namespace

absl::Status check_agent_version(const cluster::Hello& hello, const std::string& own) {
  const v1::HostSpec& spec = hello.spec();
  // A legacy peer of another make names no version. Nor does an agent of 0.1.0, but that says that it syncs.
  if (spec.version().empty() && spec.protocol() == v1::PROTOCOL_LEGACY && !hello.syncs_position())
    return absl::OkStatus();
  const Release release = release_of(hello);
  if (release < kOldestServed) {
    return absl::FailedPreconditionError(fmt::format(
        "the agent of host {} is older than version 0.3.0, the oldest that this controller serves. Its VMs are left "
        "running. Upgrade it to 0.3.0 first, and then move or restart each of its VMs once",
        spec.name()));
  }
  if (release <= release_of(own)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the agent of host {} has version {}.{}, and this controller only {}; upgrade the controllers first",
                  spec.name(), release.first, release.second, own));
}

}  // namespace baton::control
