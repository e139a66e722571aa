// The limits on names, specs and settings.
#include "control/requests/validation.h"

#include <fmt/core.h>

#include "base/bit_rate.h"
#include "base/ids.h"
#include "base/units.h"
#include "control/requests/checks.h"
#include "qemu/settings/settings.h"

namespace baton::control {
namespace {

// A VM's process answers nobody while its devices resume, and its agent must not take it for dead.
constexpr double kLongestStopOrResumeMs = 10'000;
constexpr uint32_t kMostDevices = 256;
constexpr size_t kLargestHostSpec = 16 << 10;
constexpr size_t kLargestVmSpec = 64 << 10;
constexpr uint64_t kLongestPauseMs = 600'000;
constexpr uint64_t kLongestDeadlineMs = to_ms(kLongestDeadline);
constexpr uint32_t kMostThrottlePercent = 99;

void check(Checks& checks, const v1::DeviceGroup& group) {
  checks.within("devices.count", group.count(), 1, kMostDevices);
  checks.name("device model", group.model());
  checks.size("devices.initial_bytes", group.initial_bytes());
  checks.size("devices.state_bytes", group.state_bytes());
  checks.size("devices.final_bytes", group.final_bytes());
  checks.within("devices.stop_ms", group.stop_ms(), 0, kLongestStopOrResumeMs);
  checks.within("devices.resume_ms", group.resume_ms(), 0, kLongestStopOrResumeMs);
}

}  // namespace

absl::Status validate_name(std::string_view what, const std::string& name) {
  if (is_valid_name(name)) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "a {} name must be 1 to 63 letters, digits, '-', '_' or '.', and must not start with '-' or '.'", what));
}

absl::Status validate_rate(std::string_view field, uint64_t bytes_per_s) {
  if (is_plausible_link_rate(Rate::of(Bytes{bytes_per_s}, 1s))) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("{} is {}; it must be 0, or come to between {} and {}", field,
                                                bytes_per_s, format_bit_rate(kSlowestLink),
                                                format_bit_rate(kFastestLink)));
}

absl::Status validate(const v1::Bandwidth& bandwidth) {
  if (!bandwidth.has_capacity_bytes_per_s() && !bandwidth.has_cap_bytes_per_s()) {
    return absl::InvalidArgumentError("there is nothing to change; give capacity_bytes_per_s or cap_bytes_per_s");
  }
  absl::Status status = validate_rate("capacity_bytes_per_s", bandwidth.capacity_bytes_per_s());
  status.Update(validate_rate("cap_bytes_per_s", bandwidth.cap_bytes_per_s()));
  return status;
}

absl::Status validate(const v1::HostSpec& spec) {
  Checks checks;
  checks.name("host", spec.name());
  checks.name("rack", spec.rack());
  for (const std::string& backend : spec.backends()) checks.name("backend", backend);
  for (const v1::VfioModel& model : spec.vfio_models()) checks.name("VFIO model", model.name());
  checks.also(validate_rate("link_bytes_per_s", spec.link_bytes_per_s()));
  checks.that(spec.ByteSizeLong() <= kLargestHostSpec, "the host's labels and models take more than 16 KiB");
  checks.that(!spec.peer_address().empty(), "the host gave no address for its peers");
  return checks.status();
}

absl::Status validate(const v1::VmSpec& spec, const Options& options) {
  Checks checks;
  checks.that(spec.ByteSizeLong() <= kLargestVmSpec, "the spec takes more than 64 KiB");
  checks.within("memory_bytes", Bytes{spec.memory_bytes()}.real(), 1, kMostState.real());
  double devices = 0;
  for (const auto& group : spec.devices()) {
    check(checks, group);
    devices += group.count();
  }
  checks.within("the number of devices", devices, 0, kMostDevices);
  if (!spec.backend().empty()) checks.name("backend", spec.backend());
  checks.also(options.check_backend_settings(spec));
  const std::string problem = qemu::problem_with(spec);
  checks.that(problem.empty(), problem);
  return checks.status();
}

absl::Status validate(const v1::Settings& settings) {
  const v1::Settings full = with_defaults(settings);
  Checks checks;
  checks.within("pause_budget_ms", full.pause_budget_ms(), 1, kLongestPauseMs);
  if (full.has_deadline_ms())
    checks.within("deadline_ms", static_cast<double>(full.deadline_ms()), 1, kLongestDeadlineMs);
  checks.within("max_throttle_percent", full.max_throttle_percent(), 0, kMostThrottlePercent);
  if (full.has_max_guest_loss_ms()) {
    checks.within("max_guest_loss_ms", static_cast<double>(full.max_guest_loss_ms()), 1, kLongestDeadlineMs);
  }
  return checks.status();
}

absl::Status validate(const v1::HostSelector& selector) {
  Checks checks;
  checks.that(selector.hosts_size() + selector.racks_size() + selector.labels_size() > 0,
              "the selector is empty; name hosts, racks or labels");
  for (const auto& host : selector.hosts()) checks.name("host", host);
  for (const auto& rack : selector.racks()) checks.name("rack", rack);
  return checks.status();
}

v1::Settings with_defaults(const v1::Settings& settings) {
  v1::Settings full;
  full.set_pause_budget_ms(300);
  full.set_max_throttle_percent(kMostThrottlePercent);
  full.MergeFrom(settings);
  full.DiscardUnknownFields();
  return full;
}

}  // namespace baton::control
