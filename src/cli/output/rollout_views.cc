// Tables of a rollout's hosts and racks.
#include "cli/output/rollout_views.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <cmath>

#include "base/bit_rate.h"
#include "base/units.h"
#include "cli/output/policy_views.h"
#include "cli/output/table.h"
#include "cli/output/views.h"

namespace baton::cli {
namespace {

using Counts = v1::Rollout::Counts;
using Row = std::vector<std::string>;

template <typename Resource>
std::string state_of(const Resource& resource) {
  return absl::AsciiStrToLower(Resource::State_Name(resource.state()));
}

uint32_t total(const Counts& counts) {
  return counts.pending() + counts.emptying() + counts.ready() + counts.done() + counts.failed() + counts.blocked();
}

Table table_of_counts(Row headings) {
  headings.insert(headings.end(), {"PENDING", "EMPTYING", "READY", "DONE", "FAILED", "BLOCKED"});
  return Table(std::move(headings));
}

Row with_counts(Row row, const Counts& counts) {
  for (const uint32_t count :
       {counts.pending(), counts.emptying(), counts.ready(), counts.done(), counts.failed(), counts.blocked()}) {
    row.push_back(std::to_string(count));
  }
  return row;
}

std::string summary(const Counts& counts) {
  std::string text = fmt::format("{} of {} done", counts.done(), counted(total(counts), "host"));
  const auto add = [&](uint32_t count, std::string_view state) {
    if (count > 0) text += fmt::format(", {} {}", count, state);
  };
  add(counts.ready(), "ready");
  add(counts.emptying(), "emptying");
  add(counts.pending(), "pending");
  add(counts.blocked(), "blocked");
  add(counts.failed(), "failed");
  return text;
}

std::string summary(const v1::RolloutLimits& limits) {
  std::string text = counted(limits.max_hosts(), "host") + " at once";
  if (limits.max_per_rack() > 0) text += fmt::format(", {} in a rack", limits.max_per_rack());
  if (limits.reserve_percent() > 0) text += fmt::format(", {}% kept free", limits.reserve_percent());
  if (limits.cap_bytes_per_s() > 0)
    text += ", capped at " + format_bit_rate(Rate::of(Bytes{limits.cap_bytes_per_s()}, 1s));
  if (limits.command_time_limit_ms() > 0)
    text += fmt::format(", {} for each command", to_string(from_ms(limits.command_time_limit_ms())));
  return text + ", halts at " + counted(limits.max_failures(), "failure");
}

std::string reason_of(const v1::RolloutHost& host) {
  if (!host.awaits_retry()) return host.reason();
  return host.reason() + (host.reason().empty() ? "" : "; ") + "it is to be tried again";
}

std::string time_left(const v1::Rollout& rollout) {
  if (rollout.state() != v1::Rollout::RUNNING) return "";
  return rollout.has_seconds_left() ? "about " + to_string(from_seconds(std::ceil(rollout.seconds_left())))
                                    : "not known";
}

}  // namespace

bool is_over(const v1::Rollout& rollout) {
  return rollout.state() >= v1::Rollout::FINISHED;
}

std::string table(std::span<const v1::Rollout> rollouts) {
  Table table = table_of_counts({"NAME", "STATE"});
  for (const v1::Rollout& each : rollouts) table.add(with_counts({each.name(), state_of(each)}, each.counts()));
  return table.text();
}

std::string table(std::span<const v1::RolloutHost> hosts) {
  Table table({"HOST", "RACK", "STATE", "WORKER", "REASON"});
  for (const auto& host : hosts) table.add({host.name(), host.rack(), state_of(host), host.worker(), reason_of(host)});
  return table.text();
}

std::string details(const v1::Rollout& rollout) {
  std::string text = labelled({{"Rollout", rollout.name()},
                               {"State", state_of(rollout)},
                               {"Hosts", summary(rollout.counts())},
                               {"Time left", time_left(rollout)},
                               {"Overrides", cli::summary(rollout.overrides())},
                               {"Limits", summary(rollout.limits())},
                               {"Spare room", fmt::format("{:.1f}%", rollout.spare_percent())},
                               {"Waiting for", rollout.waiting_for()}});
  Table racks = table_of_counts({"RACK"});
  for (const v1::Rollout::Rack& rack : rollout.racks()) racks.add(with_counts({rack.name()}, rack.counts()));
  if (!rollout.racks().empty()) text += "\n" + racks.text();
  const std::vector<v1::RolloutHost> hosts(rollout.hosts().begin(), rollout.hosts().end());
  return hosts.empty() ? text : text + "\n" + table(hosts);
}

std::string outcome(const v1::Rollout& rollout) {
  const Counts& counts = rollout.counts();
  std::string text = fmt::format("Rollout {} is {}: {}.\n", rollout.name(), state_of(rollout), summary(counts));
  if (rollout.state() == v1::Rollout::DRY_RUN) {
    text = fmt::format(
        "It would maintain {} with {}: {}.\n{:.1f}% of the fleet is free. Of {} tried, {} would be "
        "blocked.\n",
        counted(total(counts), "host"), counted(rollout.vms_to_move(), "VM"), summary(rollout.limits()),
        rollout.spare_percent(), counted(rollout.hosts_rehearsed(), "host"), counts.blocked());
  }
  text += last_resorts_of(rollout.last_resorts(), rollout.vms_allowing_last_resort());
  if (!rollout.waiting_for().empty()) text += printable("It waits for " + rollout.waiting_for()) + ".\n";
  for (const v1::RolloutHost& host : rollout.hosts()) {
    if (host.state() == v1::RolloutHost::FAILED || host.state() == v1::RolloutHost::BLOCKED) text += outcome(host);
  }
  return text;
}

std::string limits_of(const v1::Rollout& rollout) {
  std::string text = fmt::format("Its limits are {}.\n", summary(rollout.limits()));
  if (rollout.places_taken() <= rollout.limits().max_hosts()) return text;
  return text +
         fmt::format("It begins no host until enough of the {} that are out are back.\n", rollout.places_taken());
}

std::string outcome(const v1::RolloutHost& host) {
  const char* verb = host.state() == v1::RolloutHost::FAILED ? "has" : "is";
  const std::string reason = reason_of(host).empty() ? "" : ": " + reason_of(host);
  return printable(fmt::format("{} {} {}{}.", host.name(), verb, state_of(host), reason)) + "\n";
}

}  // namespace baton::cli
