// Lists the fields that are set.
#include "cli/output/policy_views.h"

#include <fmt/ranges.h>

#include <array>
#include <vector>

#include "base/units.h"
#include "cli/output/table.h"
#include "cli/output/views.h"

namespace baton::cli {
namespace {

std::string time_of_week(uint32_t minute) {
  constexpr std::array kDays{"Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"};
  return fmt::format("{} {:02}:{:02}", kDays[minute / (24 * 60) % kDays.size()], minute / 60 % 24, minute % 60);
}

}  // namespace

std::string summary(const v1::VmPolicy& policy) {
  std::vector<std::string> parts;
  if (policy.pause_budget_ms() != 0) parts.push_back(fmt::format("pause budget {} ms", policy.pause_budget_ms()));
  if (policy.max_guest_loss_ms() != 0)
    parts.push_back("guest loses at most " + to_string(from_ms(policy.max_guest_loss_ms())));
  if (!policy.group().empty()) {
    parts.push_back(fmt::format("group {} on different {}", policy.group(),
                                policy.spread() == v1::VmPolicy::RACKS ? "racks" : "hosts"));
  }
  if (policy.priority() != 0) parts.push_back(fmt::format("priority {}", policy.priority()));
  if (policy.notice_ms() != 0) parts.push_back("notice of " + to_string(from_ms(policy.notice_ms())));
  if (policy.has_window()) {
    const uint32_t start = policy.window().start_minute();
    parts.push_back(
        fmt::format("window {} to {} UTC", time_of_week(start), time_of_week(start + policy.window().minutes())));
  }
  if (policy.when_stuck() == v1::VmPolicy::PAUSE)
    parts.push_back("if stuck, a pause of up to " + to_string(from_ms(policy.longest_pause_ms())));
  if (policy.when_stuck() == v1::VmPolicy::RESTART) {
    const uint64_t notice_ms = policy.restart_notice_ms();
    parts.push_back("if stuck, a restart" + (notice_ms == 0 ? "" : " with notice of " + to_string(from_ms(notice_ms))));
  }
  if (policy.no_compression()) parts.emplace_back("no compression");
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string summary(v1::MoveMethod method) {
  return method == v1::METHOD_LONG_PAUSE ? "long pause" : method == v1::METHOD_RESTART ? "restart" : "";
}

std::string last_resorts_of(const google::protobuf::RepeatedPtrField<v1::LastResort>& needed, uint32_t others) {
  Table table({"VM", "HOST", "NEEDS", "REASON", "DETAIL"});
  for (const v1::LastResort& each : needed)
    table.add({each.vm(), each.host(), summary(each.method()), word(each.failure().reason()), each.failure().detail()});
  std::string text = needed.empty() ? "" : "\n" + table.text();
  if (others == 0) return text;
  return fmt::format("{}{} would get a long pause or a restart only if a live migration failed.\n", text,
                     counted(others, needed.empty() ? "VM" : "other VM"));
}

std::string summary(const v1::Overrides& overrides) {
  std::vector<std::string> parts;
  if (overrides.budget()) parts.emplace_back("VMs' own budgets");
  if (overrides.emergency()) parts.emplace_back("notice and windows (an emergency)");
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace baton::cli
