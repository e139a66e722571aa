// A cell reads only the id and the version of a zone's share, and marks it after a restore. The rest is its callers' to
// keep.
#include "control/api/steering.h"

#include "control/api/policies.h"
#include "control/bandwidth/bandwidth.h"
#include "control/requests/checks.h"

namespace baton::control {

void LimitChanges::add_cap(uint64_t bytes_per_s) {
  note("cap", audit_text("cap", bytes_per_s));
}

void LimitChanges::note(const std::string& limit, const std::string& text) {
  for_audit_ += empty() ? text : ", " + text;
  subjects_.parts.insert(limit);
}

absl::Status validate(const v1::ZoneShare& zone) {
  // Every answer about its drain or rollout repeats it.
  constexpr size_t kLargestShare = 32 << 10;
  Checks checks;
  checks.that(!zone.id().empty(), "the zone's share has no id");
  checks.that(zone.ByteSizeLong() <= kLargestShare, "the zone's share takes more than 32 KiB");
  return checks.status();
}

absl::Status replace_zone(v1::ZoneShare& stored, const v1::ZoneShare& next, const std::string& subject,
                          const Context& context) {
  if (stored.id() != next.id()) return absl::AbortedError(subject + " is not part of that work across cells");
  if (next.version() != stored.version() + 1) {
    return absl::AbortedError(
        fmt::format("the zone's share of {} is at version {}; read it again", subject, stored.version()));
  }
  stored = next;
  stored.set_generation(context.store.position().generation());
  return absl::OkStatus();
}

absl::Status check_share_is_known(const v1::ZoneShare& zone, const std::string& subject) {
  if (!zone.is_restored()) return absl::OkStatus();
  return refused(
      "this cell's store was restored, so only the other cells know which places of {} it had given them. "
      "Resume it with `baton --zone` once they all answer, or cancel it and start another",
      subject);
}

absl::Status is_part_of_a_zone(const std::string& subject) {
  return refused("{} is part of a zone's, and has only a share of that limit; use `baton --zone`", subject);
}

absl::Status require_steering_controllers(const Parts& parts, std::string_view what) {
  return require_of_controllers(parts, &cluster::MemberRecord::heeds_steering, what);
}

}  // namespace baton::control
