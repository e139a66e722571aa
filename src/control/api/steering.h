// What changing the limits of a drain has in common with changing a rollout's.
#pragma once

#include <fmt/core.h>

#include "control/parts.h"

namespace baton::control {

// The limits that one request changes.
class LimitChanges {
 public:
  // `topic` names the drain or rollout.
  explicit LimitChanges(std::string topic) : subjects_{std::move(topic), {}} {}

  void add(const std::string& limit, auto value) { note(limit, fmt::format("{} {}", limit, value)); }
  void add_cap(uint64_t bytes_per_s);

  bool empty() const { return subjects_.parts.empty(); }
  const std::string& for_audit() const { return for_audit_; }
  // Each limit is decided separately, so a late request is refused only if it would undo a newer one.
  const Calls::Subjects& subjects() const { return subjects_; }

 private:
  void note(const std::string& limit, const std::string& text);

  Calls::Subjects subjects_;
  std::string for_audit_;
};

absl::Status validate(const v1::ZoneShare& zone);
// The compare-and-set of a drain or rollout across cells. `subject` is "drain NAME" or "rollout NAME".
absl::Status replace_zone(v1::ZoneShare& stored, const v1::ZoneShare& next, const std::string& subject,
                          const Context& context);
// For whatever would let it use its places again.
absl::Status check_share_is_known(const v1::ZoneShare& zone, const std::string& subject);
// The refusal of a change to one cell's share of a limit.
absl::Status is_part_of_a_zone(const std::string& subject);

// Refused while a controller of 0.3.0 is live, since it would ignore `what` once it became the planner.
absl::Status require_steering_controllers(const Parts& parts, std::string_view what);

// Answers a change from a mirror that has every write from before it. The planner's writes name the revision of the
// limits that they kept, so the answer counts all that the old limits allowed.
template <typename Response>
Reply<Response> after_a_fresh_read(Calls& calls, Reply<Response> reply, auto answer) {
  return [&calls, reply = std::move(reply), answer = std::move(answer)](const absl::StatusOr<Response>& changed) {
    changed.ok() ? calls.read_strictly(reply, answer) : reply(changed);
  };
}

}  // namespace baton::control
