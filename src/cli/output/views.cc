// Tables, detail pages and progress lines for hosts, VMs, migrations and drains.
#include "cli/output/views.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <cmath>
#include <map>
#include <optional>

#include "base/bit_rate.h"
#include "base/units.h"
#include "cli/output/fencing_views.h"
#include "cli/output/policy_views.h"
#include "cli/output/real_guest_views.h"
#include "cli/output/table.h"
#include "hypervisor/backends.h"
#include "migration/guest_loss.h"
#include "qemu/settings/vfio.h"

namespace baton::cli {
namespace {

using std::to_string;

std::string lowered(const std::string& name, absl::string_view prefix = "") {
  return absl::AsciiStrToLower(absl::StripPrefix(name, prefix));
}

std::string size(uint64_t bytes) {
  return baton::to_string(Bytes{bytes});
}

// Empty for a capacity or a cap that is not set.
std::string link_rate(uint64_t bytes_per_s) {
  return bytes_per_s == 0 ? "" : format_bit_rate(Rate::of(Bytes{bytes_per_s}, 1s));
}

// These two are empty for what has not happened.
std::string span_us(uint64_t us) {
  return us == 0 ? "" : baton::to_string(from_us(us));
}
std::string span_between(uint64_t start_ms, uint64_t end_ms) {
  return start_ms == 0 || end_ms < start_ms ? "" : baton::to_string(from_ms(end_ms - start_ms));
}

// Rounded down, so that 100% means done.
std::string percent(double done) {
  return fmt::format("{:.0f}%", std::floor(done));
}

std::string bar(double done) {
  constexpr int kWidth = 20;
  const std::string filled(static_cast<size_t>(std::clamp(done, 0.0, 100.0) * kWidth / 100), '#');
  return fmt::format("[{:.<{}}] {:>4}", filled, kWidth, percent(done));
}

std::string joined(const auto& items) {
  return fmt::format("{}", fmt::join(items, ","));
}

// "a,b,c,d,+96". `total` may be more than there are `items`.
std::string first_few(const auto& items, size_t total) {
  constexpr size_t kMostShown = 4;
  const size_t shown = std::min<size_t>(items.size(), kMostShown);
  const std::string text =
      fmt::format("{}", fmt::join(items.begin(), std::next(items.begin(), static_cast<int>(shown)), ","));
  return total > shown ? fmt::format("{},+{}", text, total - shown) : text;
}

template <typename Value>
std::vector<std::string> pairs(const google::protobuf::Map<std::string, Value>& labels) {
  std::vector<std::string> all;
  for (const auto& [key, value] : std::map(labels.begin(), labels.end()))
    all.push_back(fmt::format("{}={}", key, value));
  return all;
}

std::string selected(const v1::HostSelector& selector) {
  std::vector<std::string> parts(selector.hosts().begin(), selector.hosts().end());
  for (const std::string& rack : selector.racks()) parts.push_back("rack:" + rack);
  for (const std::string& label : pairs(selector.labels())) parts.push_back(label);
  return first_few(parts, parts.size());
}

// "operator:alice (new kernel)" for each.
std::string cordons_in_brief(const v1::Host& host) {
  std::vector<std::string> parts;
  for (const v1::Cordon& cordon : host.cordons())
    parts.push_back(fmt::format("{} ({})", cordon.owner(), cordon.reason()));
  return first_few(parts, parts.size());
}

std::string cordons_of(const v1::Host& host) {
  if (host.cordons().empty()) return "";
  Table cordons({"CORDON", "OWNER", "SINCE", "REASON"});
  for (const v1::Cordon& cordon : host.cordons()) {
    cordons.add({cordon.name(), cordon.owner(), moment(cordon.created_at()), cordon.reason()});
  }
  return "\n" + cordons.text();
}

std::string state_of(const v1::Host& host) {
  return word(host.state()) + (host.cordoned() ? ",cordoned" : "") + (host.avoided() ? ",avoided" : "") +
         (host.refused_agent().empty() ? "" : ",agent_refused");
}

// Such as "3 in use and 5 free, of 8".
std::string usage(uint64_t used, std::optional<uint64_t> limit, std::string (*text)(uint64_t)) {
  if (!limit) return text(used) + " in use, with no limit";
  return fmt::format("{} in use and {} free, of {}", text(used), text(*limit - std::min(used, *limit)), text(*limit));
}

std::optional<uint64_t> limit_of(uint64_t declared) {
  return declared == 0 ? std::nullopt : std::optional{declared};
}

// Describes each model, and then all together if they have a limit.
std::vector<std::string> devices_of(const v1::Host& host, auto describe) {
  const v1::HostSpec& spec = host.spec();
  const auto count_in = [](const auto& counts, const std::string& model) {
    return counts.contains(model) ? std::optional<uint64_t>{counts.at(model)} : std::nullopt;
  };
  std::vector<std::string> parts;
  for (const std::string& model : spec.device_models()) {
    parts.push_back(
        describe(model, count_in(host.used_devices(), model).value_or(0), count_in(spec.device_counts(), model)));
  }
  for (const v1::VfioModel& model : spec.vfio_models()) {
    const std::string name = qemu::resource_of(model.name());
    parts.push_back(describe(name, count_in(host.used_devices(), name).value_or(0), model.count()));
  }
  uint64_t all = 0;
  for (const auto& [model, used] : host.used_devices()) all += used;
  if (spec.device_slots() != 0) parts.push_back(describe("all", all, limit_of(spec.device_slots())));
  return parts;
}

std::string devices_in_brief(const v1::Host& host) {
  return joined(devices_of(host, [](const std::string& model, uint64_t used, std::optional<uint64_t> limit) {
    return fmt::format("{}:{}{}", model, used, limit ? "/" + to_string(*limit) : "");
  }));
}

std::string devices_in_full(const v1::Host& host) {
  const auto describe = [](const std::string& model, uint64_t used, std::optional<uint64_t> limit) {
    return model + ": " + usage(used, limit, [](uint64_t count) { return to_string(count); });
  };
  return fmt::format("{}", fmt::join(devices_of(host, describe), "; "));
}

std::string memory_in_brief(const v1::Host& host) {
  const uint64_t limit = host.spec().memory_bytes();
  return size(host.used_memory_bytes()) + (limit == 0 ? "" : "/" + size(limit));
}

std::string state_of(const v1::Migration& migration) {
  return migration.in_doubt() ? "in_doubt" : word(migration.state());
}

std::string reason_of(const v1::Failure& failure) {
  return failure.reason() == v1::REASON_NONE ? "" : word(failure.reason()) + ": " + failure.detail();
}

// Empty for one that has failed, since what it had copied is thrown away.
std::string done_of(const v1::Migration& migration) {
  const bool failed = migration.state() == v1::Migration::FAILED || migration.state() == v1::Migration::CLEANING_UP;
  return failed || migration.state() == v1::Migration::OUTCOME_LOST ? "" : percent(migration.percent_done());
}

// Why it failed, or what it waits for.
std::string note_on(const v1::Migration& migration) {
  if (migration.state() == v1::Migration::FAILED) return word(migration.failure().reason());
  return migration.waiting_for().empty() ? summary(migration.method()) : migration.waiting_for();
}

// What was copied of a VM that stayed is thrown away, so a drain that is over counts only those that moved.
std::string done_of(const v1::Drain& drain) {
  const bool unfinished = drain.state() == v1::Drain::INCOMPLETE || drain.state() == v1::Drain::CANCELLED;
  return percent(unfinished ? 100.0 * drain.vms_moved() / std::max(drain.vms_total(), 1U) : drain.percent_done());
}

std::string time_left(const v1::Drain& drain) {
  if (drain.state() != v1::Drain::RUNNING) return "";
  if (!drain.has_seconds_left()) return "not known";
  return "about " + baton::to_string(from_seconds(std::max(std::ceil(drain.seconds_left()), 2.0)));
}

std::string how_it_ended(const v1::Drain& drain) {
  if (drain.state() == v1::Drain::CANCELLED) return "was cancelled";
  if (drain.state() == v1::Drain::FINISHED) return "finished";
  return "is INCOMPLETE, leaving " + counted(drain.vms_total() - drain.vms_moved(), "VM") + " behind";
}

std::string settings_of(const v1::Settings& settings) {
  std::vector<std::string> parts;
  if (settings.has_pause_budget_ms()) parts.push_back(fmt::format("pause budget {} ms", settings.pause_budget_ms()));
  if (settings.has_deadline_ms()) parts.push_back("deadline " + baton::to_string(from_ms(settings.deadline_ms())));
  if (settings.has_max_throttle_percent()) {
    parts.push_back(fmt::format("throttle at most {}%", settings.max_throttle_percent()));
  }
  if (settings.has_max_guest_loss_ms()) {
    parts.push_back("guest loses at most " + baton::to_string(from_ms(settings.max_guest_loss_ms())));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string limits_of(const v1::DrainLimits& limits) {
  std::vector<std::string> parts;
  if (limits.parallel() != 0) parts.push_back(fmt::format("{} in parallel", limits.parallel()));
  if (limits.per_host() != 0) parts.push_back(fmt::format("{} a host", limits.per_host()));
  if (limits.per_rack() != 0) parts.push_back(fmt::format("{} a rack", limits.per_rack()));
  if (limits.at_once()) parts.emplace_back("whatever the links can carry");
  if (limits.wait_for_room()) parts.emplace_back("waits for room");
  if (limits.time_limit_ms() != 0) parts.push_back("ends after " + baton::to_string(from_ms(limits.time_limit_ms())));
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string planned_move_of(const v1::PlannedMove& move) {
  const std::string method = move.method() == v1::METHOD_LIVE ? "" : ", by a " + summary(move.method());
  return move.cause() + method + (move.not_before() == 0 ? "" : ", not before " + moment(move.not_before())) +
         (move.has_sooner() ? "; or sooner, " + planned_move_of(move.sooner()) : "");
}

std::string attempt_details(const v1::Progress& progress) {
  std::string text = labelled({
      {"Phase", word(progress.phase())},
      {"Left", fmt::format("{} of {}, of which memory is {}", size(progress.left_bytes()), size(progress.total_bytes()),
                           size(progress.memory_bytes_left()))},
      {"Speed in a pause", size(progress.bytes_per_s()) + "/s"},
      {"Predicted pause", span_us(progress.predicted_pause_us())},
      {"Throttle", progress.throttle_percent() == 0 ? "" : percent(progress.throttle_percent())},
  });
  if (progress.devices().empty()) return text;
  Table devices({"DEVICE", "INITIAL", "DIRTY", "STOP-COPY", "UNLOADED", "REQUEST", "ANSWERED", "STALE", "LAST-LOAD",
                 "LOADING-FOR"});
  for (int number = 0; const v1::DeviceProgress& device : progress.devices()) {
    devices.add({to_string(number++), size(device.initial_bytes_left()), size(device.dirty_bytes_left()),
                 size(device.stop_copy_bytes()), size(device.unloaded_bytes()), to_string(device.request()),
                 device.answered() ? "yes" : "no", to_string(device.stale_acks()), span_us(device.load_us()),
                 span_us(device.loading_for_us())});
  }
  return text + "\nBytes left, and the latest request, of each device:\n" + devices.text();
}

std::string most_loss_of(const v1::Drain& drain) {
  if (drain.most_guest_loss_us() == 0) return "";
  return fmt::format("{} by {}, in pauses and throttling", span_us(drain.most_guest_loss_us()),
                     drain.most_guest_loss_vm());
}

std::string last_resorts_in(const v1::Drain& drain) {
  if (drain.vms_paused_long() + drain.vms_restarted() == 0) return "";
  return counted(drain.vms_paused_long(), "long pause") + " and " + counted(drain.vms_restarted(), "restart");
}

std::string emptied_by(const v1::Drain& drain) {
  return drain.has_hosts_emptied() ? fmt::format("{} of {}", drain.hosts_emptied(), counted(drain.hosts(), "host"))
                                   : "";
}

std::string blockers_of(const v1::Drain& drain) {
  if (drain.blockers().empty()) return "";
  Table blockers({"BLOCKED", "HOST", "REASON", "DETAIL"});
  for (const v1::Drain::Blocker& blocker : drain.blockers()) {
    const v1::Failure& failure = blocker.failure();
    const std::string advice = failure.advice().empty() ? "" : " (" + failure.advice() + ")";
    blockers.add({blocker.vm(), blocker.host(), word(failure.reason()), failure.detail() + advice});
  }
  return "\n" + blockers.text();
}

std::string version_of(const v1::HostSpec& spec) {
  return spec.version().empty() ? "unknown" : spec.version() + "+" + spec.commit();
}

std::string name_of(const v1::Drain& drain) {
  return drain.has_zone() ? fmt::format("{} (of {})", drain.name(), drain.zone().id()) : drain.name();
}

}  // namespace

std::string moment(uint64_t ms) {
  const absl::Time time = absl::FromUnixMillis(static_cast<int64_t>(ms));
  return ms == 0 ? "" : absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", time, absl::UTCTimeZone());
}

std::string word(v1::Host::State state) {
  return lowered(v1::Host::State_Name(state));
}
std::string word(v1::Vm::State state) {
  return lowered(v1::Vm::State_Name(state));
}
std::string word(v1::Migration::State state) {
  return lowered(v1::Migration::State_Name(state));
}
std::string word(v1::Drain::State state) {
  return lowered(v1::Drain::State_Name(state));
}
std::string word(v1::Reason reason) {
  return lowered(v1::Reason_Name(reason), "REASON_");
}
std::string word(v1::Phase phase) {
  return lowered(v1::Phase_Name(phase), "PHASE_");
}
std::string word(v1::Protocol protocol) {
  return lowered(v1::Protocol_Name(protocol), "PROTOCOL_");
}

std::string counted(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string guest_loss_of(const v1::Migration& migration) {
  const v1::Tally& tally = migration.tally();
  if (tally.guest_lost_us() == 0) return "";
  const std::string all = baton::to_string(migration::guest_loss(migration));
  const char* cause =
      tally.pauses_undone() == 0 && tally.pause_us() == 0 ? "throttling" : "its pauses and any throttling";
  if (migration.state() != v1::Migration::COMPLETED) return fmt::format("{} to {}", all, cause);
  const bool only_throttled = tally.pauses_undone() == 0 && migration.attempts() < 2;
  return fmt::format("{} in all, of which {} to {}", all, span_us(tally.guest_lost_us()),
                     only_throttled ? "throttling" : "earlier pauses and any throttling");
}

bool is_over(const v1::Migration& migration) {
  return migration.state() >= v1::Migration::COMPLETED;
}

bool is_over(const v1::Drain& drain) {
  return drain.state() != v1::Drain::RUNNING && drain.state() != v1::Drain::PAUSED;
}

std::string table(std::span<const v1::Host> hosts) {
  Table table({"NAME", "STATE", "RACK", "VMS", "SLOTS", "REBOOT", "PROTOCOL", "MEMORY", "DEVICES", "LABELS", "CORDONS",
               "VERSION", "LACKS"});
  for (const v1::Host& host : hosts) {
    const v1::HostSpec& spec = host.spec();
    table.add({spec.name(), state_of(host), spec.rack(), to_string(host.vms()), to_string(spec.vm_slots()),
               host.safe_to_reboot() ? "safe" : "unsafe", word(spec.protocol()), memory_in_brief(host),
               devices_in_brief(host), joined(pairs(spec.labels())), cordons_in_brief(host), version_of(spec),
               joined(spec.lacks())});
  }
  return table.text();
}

std::string table(std::span<const v1::Rack> racks) {
  Table table({"NAME", "HOSTS", "UPLINK", "CAP"});
  for (const v1::Rack& rack : racks) {
    table.add({rack.name(), to_string(rack.hosts()), link_rate(rack.uplink().capacity_bytes_per_s()),
               link_rate(rack.uplink().cap_bytes_per_s())});
  }
  return table.text();
}

std::string table(std::span<const v1::Vm> vms) {
  Table table({"NAME", "STATE", "HOST", "MEMORY", "DEVICES", "MIGRATION", "NOTE"});
  for (const v1::Vm& vm : vms) {
    uint64_t devices = qemu::count_vfio_devices(vm.spec().qemu());
    for (const v1::DeviceGroup& group : vm.spec().devices()) devices += group.count();
    table.add({vm.name(), word(vm.state()), vm.host(), size(vm.spec().memory_bytes()), to_string(devices),
               vm.migration(), vm.waiting_for()});
  }
  return table.text();
}

std::string table(std::span<const v1::Migration> migrations) {
  Table table({"NAME", "VM", "FROM", "TO", "STATE", "DONE", "TOOK", "PAUSE", "LOST", "NOTE"});
  for (const v1::Migration& migration : migrations) {
    table.add({migration.name(), migration.vm(), migration.source(), migration.destination(), state_of(migration),
               done_of(migration), span_between(migration.started_at(), migration.finished_at()),
               span_us(migration.tally().pause_us()), span_us(to_us(migration::guest_loss(migration))),
               note_on(migration)});
  }
  return table.text();
}

std::string table(std::span<const v1::Drain> drains) {
  Table table({"NAME", "STATE", "HOSTS", "DONE", "MOVED", "MOVING", "BLOCKED", "MOST-LOST", "LEFT", "STARTED"});
  for (const v1::Drain& drain : drains) {
    table.add({name_of(drain), word(drain.state()), selected(drain.selector()), done_of(drain),
               fmt::format("{}/{}", drain.vms_moved(), drain.vms_total()), to_string(drain.vms_moving()),
               to_string(drain.vms_blocked()), span_us(drain.most_guest_loss_us()), time_left(drain),
               moment(drain.created_at())});
  }
  return table.text();
}

std::string table(std::span<const v1::AuditEntry> entries) {
  Table table({"TIME", "CALLER", "CALL", "SUBJECT"});
  for (const v1::AuditEntry& entry : entries) {
    table.add({moment(entry.at()), entry.caller(), entry.call(), entry.subject()});
  }
  return table.text();
}

std::string table(std::span<const v1::Revocation> revocations) {
  Table table({"CERTIFICATE", "REVOKED", "BY", "REASON"});
  for (const v1::Revocation& each : revocations) {
    table.add({each.name(), moment(each.revoked_at()), each.revoked_by(), each.reason()});
  }
  return table.text();
}

std::string activity(std::span<const v1::Migration> migrations) {
  Table table({"VM", "TO", "DONE", "NOTE"});
  for (const v1::Migration& migration : migrations) {
    table.add({migration.vm(), migration.destination(), done_of(migration), note_on(migration)});
  }
  return table.text();
}

std::string details(const v1::Host& host) {
  const v1::HostSpec& spec = host.spec();
  const std::string text = labelled({
      {"Name", spec.name()},
      {"State", state_of(host)},
      {"Safe to reboot", host.safe_to_reboot() ? "yes" : "no: " + host.why_not_safe()},
      {"Run", to_string(host.run())},
      {"Last failure", host.last_failure()},
      {"Refused agent", host.refused_agent()},
      {"Fencing", fencing_of(host.power())},
      {"Rack", spec.rack()},
      {"Site", spec.site()},
      {"Storage", host.storage().id()},
      {"Takes no VM", host.storage().refusal()},
      {"Labels", joined(pairs(spec.labels()))},
      {"Address", spec.peer_address()},
      {"Link", link_rate(host.link().capacity_bytes_per_s())},
      {"Cap", link_rate(host.link().cap_bytes_per_s())},
      {"Protocol", word(spec.protocol())},
      {"Backends", joined(hypervisor::backends_of(spec))},
      {"Features", features_of(spec)},
      {"CPU flags", cpu_flags_of(spec)},
      {"Levels", joined(pairs(spec.levels()))},
      {"Lacks", joined(spec.lacks())},
      {"Slots", fmt::format("{} in use and {} reserved, of {}", host.vms(), host.reserved_slots(), spec.vm_slots())},
      {"Memory", usage(host.used_memory_bytes(), limit_of(spec.memory_bytes()), size)},
      {"Devices", devices_in_full(host)},
  });
  return text + vfio_models_of(spec) + cordons_of(host) + (host.has_power() ? "\n" + power_devices_of({&host, 1}) : "");
}

std::string details(const v1::Vm& vm) {
  std::string text = labelled({
      {"Name", vm.name()},
      {"State", word(vm.state())},
      {"Now", vm.waiting_for()},
      {"Cannot move", vm.blockers().empty() ? "" : vm.blockers(0).detail()},
      {"Host", vm.host()},
      {"Storage", vm.storage()},
      {"Backend", hypervisor::backend_of(vm.spec())},
      {"Epoch", to_string(vm.epoch())},
      {"Started from", vm.started_from()},
      {"Last failure", last_failure_of(vm)},
      {"Earlier journals", vm.earlier_journals() == 0 ? "" : to_string(vm.earlier_journals())},
      {"Etag", vm.etag()},
      {"Migration", vm.migration()},
      {"Policy", summary(vm.policy())},
      {"Planned move", planned_move_of(vm.planned_move())},
      {"Memory", size(vm.spec().memory_bytes())},
      {"Machine", machine_of(vm.spec())},
      {"UUID", uuid_of(vm)},
      {"UEFI", uefi_of(vm.spec().qemu())},
      {"Kernel", vm.spec().qemu().kernel()},
      {"Disks", disks_of(vm.spec().qemu())},
      {"NICs", nics_of(vm)},
      {"VFIO devices", vfio_of(vm.spec().qemu())},
  });
  if (vm.spec().devices().empty()) return text;
  Table devices({"DEVICES", "MODEL", "INITIAL", "BULK", "FINAL", "REGROWS"});
  for (const v1::DeviceGroup& group : vm.spec().devices()) {
    devices.add({to_string(group.count()), group.model(), size(group.initial_bytes()), size(group.state_bytes()),
                 size(group.final_bytes()), group.can_regrow() ? "yes" : "no"});
  }
  return text + "\n" + devices.text();
}

std::string details(const v1::Migration& migration) {
  const v1::Tally& tally = migration.tally();
  std::string text = labelled({
      {"Name", migration.name()},
      {"VM", migration.vm()},
      {"From", migration.source()},
      {"To", migration.destination()},
      {"Drain", migration.drain()},
      {"Last resort", summary(migration.method())},
      {"Makes room for", migration.makes_room_for()},
      {"Separates from", migration.separates_from()},
      {"State", state_of(migration)},
      {"Done", done_of(migration)},
      {"Now", migration.waiting_for()},
      {is_over(migration) ? "Failure" : "Last attempt", reason_of(migration.failure())},
      {"Advice", migration.failure().advice()},
      {"Settings", settings_of(migration.settings())},
      {"Priority", migration.priority() == 0 ? "" : to_string(migration.priority())},
      {"Overrides", summary(migration.overrides())},
      {"Started", moment(migration.started_at())},
      {"Took", span_between(migration.started_at(), migration.finished_at())},
      {"Attempts", to_string(migration.attempts())},
      {"Sent", size(tally.sent_bytes())},
      {"Compressed to",
       tally.saved_bytes() == 0 ? "" : to_string(Bytes{tally.sent_bytes()} - Bytes{tally.saved_bytes()})},
      {"Pause", span_us(tally.pause_us())},
      {"Guest lost", guest_loss_of(migration)},
      {"Seen", fmt::format("{}, {}, {}", counted(tally.regrowths(), "regrowth"),
                           counted(tally.stale_acks(), "stale acknowledgment"),
                           counted(tally.pauses_undone(), "undone pause"))},
  });
  if (is_over(migration) || !migration.has_progress()) return text;
  return text + "\n" + attempt_details(migration.progress());
}

std::string details(const v1::Drain& drain) {
  const std::string text = labelled({
      {"Name", name_of(drain)},
      {"State", word(drain.state())},
      {"Hosts", fmt::format("{} ({})", drain.hosts(), selected(drain.selector()))},
      {"Done", done_of(drain)},
      {"VMs", fmt::format("{} moved, {} moving and {} blocked, of {}", drain.vms_moved(), drain.vms_moving(),
                          drain.vms_blocked(), drain.vms_total())},
      {"Last resorts", last_resorts_in(drain)},
      {"Most lost", most_loss_of(drain)},
      {"Time left", time_left(drain)},
      {"Bottleneck", drain.bottleneck().description()},
      {"Now", drain.waiting_for()},
      {"Priority", to_string(drain.priority())},
      {"Limits", limits_of(drain.limits())},
      {"Cap", link_rate(drain.limits().cap_bytes_per_s())},
      {"Settings", settings_of(drain.settings())},
      {"Overrides", summary(drain.overrides())},
      {"Started", moment(drain.created_at())},
      {"Took", span_between(drain.created_at(), drain.finished_at())},
      {"Emptied", emptied_by(drain)},
  });
  return text + blockers_of(drain);
}

std::string progress(const v1::Migration& migration) {
  const std::string note = note_on(migration);
  const std::string line = fmt::format("{}  {}  {} {}{}", bar(migration.percent_done()), migration.name(),
                                       migration.vm(), state_of(migration), note.empty() ? "" : ": " + note);
  return printable(line) + "\n";
}

std::string progress(const v1::Drain& drain) {
  std::string line = fmt::format("{}  {} of {} moved, {} moving", bar(drain.percent_done()), drain.vms_moved(),
                                 counted(drain.vms_total(), "VM"), drain.vms_moving());
  if (drain.vms_blocked() != 0) line += fmt::format(", {} blocked", drain.vms_blocked());
  if (const std::string left = time_left(drain); !left.empty()) line += ", time left " + left;
  if (drain.state() == v1::Drain::PAUSED) line += ", paused";
  if (!drain.waiting_for().empty()) line += ": " + drain.waiting_for();
  return printable(line) + "\n";
}

std::string outcome(const v1::Drain& drain) {
  const std::string vms = counted(drain.vms_total(), "VM") + " on " + counted(drain.hosts(), "host");
  std::string text;
  if (drain.state() == v1::Drain::DRY_RUN) {
    const std::string estimate =
        drain.has_seconds_to_copy()
            ? ". At the rates declared or last measured, copying the fullest host's VMs in full takes " +
                  baton::to_string(from_seconds(drain.seconds_to_copy())) +
                  "; shared links and device loads add to that"
            : "; nothing has moved yet to base an estimate of the time on";
    text = fmt::format("Dry run: {} of {} would move{}.\n", drain.vms_total() - drain.vms_blocked(), vms, estimate) +
           last_resorts_of(drain.last_resorts(), drain.vms_allowing_last_resort());
  } else {
    if (drain.most_guest_loss_us() != 0)
      text = fmt::format("The most that a guest lost: {}.\n", printable(most_loss_of(drain)));
    if (const std::string used = last_resorts_in(drain); !used.empty())
      text += fmt::format("It took {}, as the VMs' policies allow.\n", used);
    if (drain.state() != v1::Drain::FINISHED && drain.has_hosts_emptied())
      text += fmt::format("Emptied {}.\n", emptied_by(drain));
    text += fmt::format("Drain {} {} after {}: {} of {} moved.\n", drain.name(), how_it_ended(drain),
                        span_between(drain.created_at(), drain.finished_at()), drain.vms_moved(), vms);
  }
  return text + blockers_of(drain);
}

std::string outcome(const v1::UncordonHostsResponse& response) {
  const auto& lifted = response.lifted();
  std::string text = lifted.empty() ? "Lifted no cordon.\n" : "Lifted " + first_few(lifted, lifted.size()) + ".\n";
  if (!response.hosts().empty()) text += fmt::format("May take VMs: {}\n", fmt::join(response.hosts(), " "));
  if (response.remaining().empty()) return text;
  Table remaining({"CORDON", "OWNER", "HOSTS", "REASON"});
  for (const v1::UncordonHostsResponse::Remaining& each : response.remaining()) {
    const v1::Cordon& cordon = each.cordon();
    remaining.add({cordon.name(), cordon.owner(), first_few(each.hosts(), each.host_count()), cordon.reason()});
  }
  return text + "Still cordoned:\n" + remaining.text();
}

}  // namespace baton::cli
