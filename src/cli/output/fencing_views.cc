// Their tables and lines.
#include "cli/output/fencing_views.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <map>

#include "base/units.h"
#include "cli/output/table.h"
#include "cli/output/views.h"

namespace baton::cli {
namespace {

std::string kind_of(const v1::FleetEvent& event) {
  return absl::AsciiStrToLower(v1::FleetEvent::Kind_Name(event.kind()));
}

std::string troubles(const std::string& heading, const auto& list) {
  Table table({heading, "WHY"});
  for (const v1::Fencing::Trouble& trouble : list) table.add({trouble.host(), trouble.why()});
  return list.empty() ? "" : "\n" + table.text();
}

}  // namespace

std::string to_text(const v1::PowerMethod& method) {
  std::string text;
  for (const v1::PowerDevice& device : method.devices()) {
    text += (text.empty() ? "" : " + ") + device.agent();
    for (const auto& [key, value] : std::map(device.options().begin(), device.options().end()))
      text += fmt::format(" {}={}", key, value);
    if (!device.credentials().empty()) text += " credentials=" + device.credentials();
    if (device.trusted()) text += " trusted";
  }
  return text;
}

std::string power_devices_of(std::span<const v1::Host> hosts) {
  Table table({"HOST", "POWER-DEVICE", "CHECK"});
  bool any = false;
  for (const v1::Host& host : hosts) {
    for (const v1::PowerMethod& method : host.power().methods()) {
      const std::string verdict = method.checked() ? "passed" : "not yet";
      table.add({host.spec().name(), to_text(method), method.problem().empty() ? verdict : method.problem()});
      any = true;
    }
  }
  return any ? table.text() : "";
}

std::string fencing_of(const v1::HostPower& power) {
  if (!power.why().empty()) return "held back: " + power.why();
  return power.cut_pending() ? "a cut of its power may yet take effect, so its agent is kept out" : "";
}

std::string fencing_page(const v1::Fencing& fencing) {
  const v1::FencingPolicy& policy = fencing.policy();
  uint64_t held = 0;
  for (const auto& [reason, hosts] : fencing.hosts_held()) held += hosts;
  const std::string text = labelled({
      {"Wait", to_string(from_ms(policy.wait_ms()))},
      {"Cuts", fmt::format("{} in the last {}, of at most {}", fencing.recent_cuts(),
                           to_string(from_ms(policy.period_ms())), policy.max_cuts())},
      {"Reserve", fmt::format("{}%", policy.reserve_percent())},
      {"With devices", counted(fencing.hosts_with_devices(), "host")},
      {"Not yet checked", std::to_string(fencing.hosts_unchecked())},
      {"Failing a check", std::to_string(fencing.hosts_failing_check())},
      {"Held back on", counted(held, "host")},
  });
  return text + troubles("HELD-BACK-ON", fencing.held()) + troubles("FAILING-A-CHECK", fencing.failing_check());
}

std::string line_of(const v1::FleetEvent& event) {
  std::vector<std::string> subjects{event.name(), event.vm(), event.host()};
  std::erase(subjects, "");
  return printable(fmt::format("{} {} {:<19} {}{}{}", moment(event.at()), event.failure() ? '!' : ' ', kind_of(event),
                               fmt::join(subjects, " "), event.detail().empty() ? "" : ": ", event.detail()));
}

std::string last_failure_of(const v1::Vm& vm) {
  if (!vm.has_last_failure()) return "";
  const v1::FleetEvent& event = vm.last_failure();
  return fmt::format("{} on {} at {}: {}", kind_of(event), event.host(), moment(event.at()), event.detail());
}

}  // namespace baton::cli
