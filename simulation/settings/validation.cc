// The limits on behaviours.
#include "simulation/settings/validation.h"

#include "control/requests/checks.h"
#include "hypervisor/backends.h"

namespace baton::sim {
namespace {

using control::Checks;

constexpr int kMostSchedules = 64;
constexpr double kLongestPeriodMs = 1e9;

void check(Checks& checks, const v1::Regrowth& regrowth) {
  checks.size("regrow.bytes", regrowth.bytes());
  checks.that(v1::Regrowth::Trigger_IsValid(regrowth.on()), "regrow.on is not a known trigger");
  checks.within("regrow.chance", regrowth.chance(), 0, 1);
  checks.amount("regrow.first_ms", regrowth.first_ms());
  checks.amount("regrow.every_ms", regrowth.every_ms());
  checks.amount("regrow.stagger_ms", regrowth.stagger_ms());
  checks.amount("regrow.jitter_ms", regrowth.jitter_ms());
}

void check(Checks& checks, const v1::DeviceGroup& group) {
  const v1::DeviceBehaviour& behaviour = group.behaviour();
  checks.amount("devices.bulk_load_bytes_per_s", behaviour.bulk_load_bytes_per_s());
  checks.amount("devices.load_ms", behaviour.load_ms());
  checks.amount("devices.load_bytes_per_s", behaviour.load_bytes_per_s());
  checks.amount("devices.dirty_bytes_per_s", behaviour.dirty_bytes_per_s());
  checks.within("the number of a device's schedules", behaviour.regrow_size() + behaviour.shrink_size(), 0,
                kMostSchedules);
  checks.that(group.can_regrow() || behaviour.regrow().empty(), "a device that regrows must set can_regrow");
  for (const auto& regrowth : behaviour.regrow()) check(checks, regrowth);
  for (const auto& shrink : behaviour.shrink()) {
    checks.size("shrink.bytes", shrink.bytes());
    checks.amount("shrink.first_ms", shrink.first_ms());
    checks.amount("shrink.every_ms", shrink.every_ms());
  }
}

}  // namespace

absl::Status validate_behaviours(const v1::VmSpec& spec) {
  Checks checks;
  for (const auto& group : spec.devices()) check(checks, group);
  checks.that(!spec.has_behaviour() || hypervisor::backend_of(spec) == hypervisor::kSimulatedBackend,
              "a guest's behaviour, such as --dirty or --packed, is only for the backend \"simulated\"");
  const v1::GuestBehaviour& behaviour = spec.behaviour();
  checks.within("zero_fraction", behaviour.zero_fraction(), 0, 1);
  checks.within("text_fraction", behaviour.text_fraction(), 0, 1);
  checks.within("hot_fraction", behaviour.hot_fraction(), 0, 1);
  checks.amount("dirty_bytes_per_s", behaviour.dirty_bytes_per_s());
  checks.amount("page_skew", behaviour.page_skew());
  checks.within("period_ms", behaviour.period_ms(), 0, kLongestPeriodMs);
  checks.within("busy_share", behaviour.busy_share(), 0, 1);
  checks.that(behaviour.period_ms() == 0 || behaviour.busy_share() > 0,
              "a guest with a period needs a busy_share above 0");
  return checks.status();
}

}  // namespace baton::sim
