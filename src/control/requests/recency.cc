// Writes and parses tokens and ages, and knows the answers that must not be old.
#include "control/requests/recency.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

namespace baton::control {
namespace {

// Each part has its full width, or a token that was cut short would pass for an earlier one.
constexpr size_t kDigitsInPart = 16;
constexpr size_t kParts = 3;

template <typename Number>
bool parse_whole(std::string_view text, int base, Number& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number, base);
  return error == std::errc{} && end == text.data() + text.size();
}

std::optional<ReadToken> parse_token(std::string_view text) {
  if (text.size() != kParts * kDigitsInPart) return std::nullopt;
  ReadToken token;
  for (uint64_t* part : {&token.generation, &token.timeline, &token.revision}) {
    if (!parse_whole(text.substr(0, kDigitsInPart), 16, *part)) return std::nullopt;
    text.remove_prefix(kDigitsInPart);
  }
  return token;
}

}  // namespace

std::string ReadToken::text() const {
  return fmt::format("{:016x}{:016x}{:016x}", generation, timeline, revision);
}

absl::StatusOr<Recency> parse_recency(std::optional<std::string_view> max_age_ms,
                                      std::optional<std::string_view> token) {
  uint32_t ms = 0;
  if (max_age_ms && !parse_whole(*max_age_ms, 10, ms)) {
    return absl::InvalidArgumentError(
        "the header baton-max-age-ms must be one whole number of milliseconds, such as 2000; or 0 for a strict read");
  }
  const Recency recency{from_ms(ms), token ? parse_token(*token) : std::nullopt};
  if (token && !recency.after) {
    return absl::InvalidArgumentError(
        "the header baton-after is not a token; quote one answer's trailer baton-token, whole and unchanged");
  }
  return recency;
}

bool permits_reboot(const v1::Host& host) {
  return host.safe_to_reboot();
}

bool permits_reboot(const v1::ListHostsResponse& list) {
  return std::ranges::any_of(list.hosts(), &v1::Host::safe_to_reboot);
}

bool permits_reboot(const v1::Rollout& rollout) {
  return rollout.counts().ready() > 0;
}

bool permits_reboot(const v1::ListRolloutsResponse& list) {
  return std::ranges::any_of(list.rollouts(), [](const v1::Rollout& rollout) { return permits_reboot(rollout); });
}

bool permits_reboot(const v1::ListRolloutHostsResponse& list) {
  return std::ranges::count(list.hosts(), v1::RolloutHost::READY, &v1::RolloutHost::state) > 0;
}

}  // namespace baton::control
