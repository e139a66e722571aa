// How old an answer its caller will take, and the tokens by which a caller sees its own writes all the same.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"
#include "baton/v1/api.pb.h"

namespace baton::control {

inline constexpr char kMaxAgeHeader[] = "baton-max-age-ms";
inline constexpr char kAfterHeader[] = "baton-after";
inline constexpr char kTokenTrailer[] = "baton-token";

// How far a controller had got in the store's history. Revisions come round again after a restore or a rollback, so it
// names that history too.
struct ReadToken {
  uint64_t generation = 0;
  uint64_t timeline = 0;
  uint64_t revision = 0;

  std::string text() const;
};

// The default is a strict read.
struct Recency {
  Duration max_age{};
  std::optional<ReadToken> after;
};
// From the values of the two headers, each of which may be absent.
absl::StatusOr<Recency> parse_recency(std::optional<std::string_view> max_age_ms,
                                      std::optional<std::string_view> token);

// Whether the answer shows or counts a host as safe to reboot, or as ready for a rollout's worker.
bool permits_reboot(const v1::Host& host);
bool permits_reboot(const v1::ListHostsResponse& list);
bool permits_reboot(const v1::Rollout& rollout);
bool permits_reboot(const v1::ListRolloutsResponse& list);
bool permits_reboot(const v1::ListRolloutHostsResponse& list);
inline bool permits_reboot(const google::protobuf::MessageLite& /*other*/) {
  return false;
}

}  // namespace baton::control
