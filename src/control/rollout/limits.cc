// A start and an update are held to the same bounds.
#include "control/rollout/limits.h"

#include <google/protobuf/util/message_differencer.h>

#include "control/requests/checks.h"
#include "control/rollout/steps.h"

namespace baton::control {
namespace {

using google::protobuf::util::MessageDifferencer;

constexpr uint32_t kLargestWindow = 10'000;
constexpr Duration kLongestCommand = 365 * 24h;

bool has_limits(const cluster::RolloutRecord& earlier, const v1::RolloutLimits& had, v1::RolloutLimits asked) {
  if (earlier.rollout().has_zone()) {
    asked.set_max_hosts(had.max_hosts());
    asked.set_cap_bytes_per_s(had.cap_bytes_per_s());
  }
  // An earlier version stored only the raised reserve, which any lower one may have led to.
  if (!earlier.has_asked_reserve_percent())
    asked.set_reserve_percent(std::max(asked.reserve_percent(), had.reserve_percent()));
  return MessageDifferencer::Equals(had, asked);
}

}  // namespace

absl::Status validate(const v1::RolloutLimits& limits, bool has_zone) {
  Checks checks;
  checks.within("max_hosts", limits.max_hosts(), has_zone ? 0 : 1, kLargestWindow);
  checks.within("reserve_percent", limits.reserve_percent(), 0, 99);
  checks.also(validate_rate("cap_bytes_per_s", limits.cap_bytes_per_s()));
  checks.that(limits.command_time_limit_ms() <= to_ms(kLongestCommand),
              "the command's time limit may be a year at most");
  return checks.status();
}

absl::Status check_window(const v1::RolloutLimits& limits) {
  if (limits.max_per_rack() <= limits.max_hosts()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      "the limit for one rack is above that for the fleet; lower max_per_rack, or raise max_hosts");
}

v1::RolloutLimits asked_limits(const cluster::RolloutRecord& rollout) {
  v1::RolloutLimits limits = rollout.rollout().limits();
  limits.set_reserve_percent(reserve_of(rollout, 0));
  return limits;
}

void ask_for_limits(cluster::RolloutRecord& rollout, const v1::RolloutLimits& limits, uint32_t percent_for_restarts) {
  rollout.set_asked_reserve_percent(limits.reserve_percent());
  v1::RolloutLimits& stored = *rollout.mutable_rollout()->mutable_limits() = limits;
  stored.set_max_failures(std::max(limits.max_failures(), 1u));
  stored.set_reserve_percent(reserve_of(rollout, percent_for_restarts));
}

bool ask_the_same(const cluster::RolloutRecord& earlier, const cluster::RolloutRecord& repeat) {
  const v1::Rollout& left = earlier.rollout();
  const v1::Rollout& right = repeat.rollout();
  const v1::RolloutLimits asked = asked_limits(repeat);
  const bool same_limits = has_limits(earlier, asked_limits(earlier), asked) ||
                           (earlier.has_first_limits() && has_limits(earlier, earlier.first_limits(), asked));
  return same_limits && left.zone().id() == right.zone().id() &&
         MessageDifferencer::Equals(left.selector(), right.selector()) &&
         MessageDifferencer::Equals(left.settings(), right.settings()) &&
         MessageDifferencer::Equals(left.overrides(), right.overrides());
}

}  // namespace baton::control
