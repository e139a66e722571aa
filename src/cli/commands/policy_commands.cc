// baton vm set, and the flags that other commands share with it.
#include <fmt/core.h>

#include <ctime>
#include <numeric>
#include <set>

#include "cli/commands/commands.h"
#include "cli/commands/policy_flags.h"
#include "cli/local/real_guest_flags.h"
#include "cli/output/policy_views.h"

namespace baton::cli {
namespace {

// The fields of VmPolicy, by the flags that set them.
const std::map<std::string, std::string> kFields = {
    {"pause-budget", "pause_budget_ms"},
    {"max-guest-loss", "max_guest_loss_ms"},
    {"group", "group"},
    {"spread", "spread"},
    {"priority", "priority"},
    {"notice", "notice_ms"},
    {"window", "window"},
    {"when-stuck", "when_stuck"},
    {"longest-pause", "longest_pause_ms"},
    {"restart-notice", "restart_notice_ms"},
    {"no-compression", "no_compression"},
};

uint32_t minute_of_week(const std::string& text) {
  std::tm time{};
  const char* rest = strptime(text.c_str(), " %a %H:%M ", &time);
  if (!rest || *rest != '\0')
    throw CLI::ValidationError("--window", "'" + text + "' is not a day and a time in UTC, such as 'Sat 02:00'");
  const int days_since_monday = (time.tm_wday + 6) % 7;
  return static_cast<uint32_t>((days_since_monday * 24 + time.tm_hour) * 60 + time.tm_min);
}

// The API takes 0 for none.
uint64_t whole_ms(const std::string& flag, Duration time, Duration most) {
  if (time >= 1ms && time <= most) return to_ms(time);
  throw CLI::ValidationError(flag,
                             "it must be from 1 ms to " + to_string(most) + "; `baton vm set --clear` removes it");
}

void add_window_flags(CLI::App& command, v1::VmPolicy& policy) {
  const auto set_start = [&](const std::string& text) {
    policy.mutable_window()->set_start_minute(minute_of_week(text));
  };
  const auto set_length = [&](Duration length) {
    if (length < 1min || length > 7 * 24h || length % 1min != 0s)
      throw CLI::ValidationError("--window-length", "it must be whole minutes, and a week at most");
    policy.mutable_window()->set_minutes(static_cast<uint32_t>(length / 1min));
  };
  CLI::Option* start = command
                           .add_option_function<std::string>(
                               "--window", set_start, "Begin planned moves only from this time each week, in UTC")
                           ->type_name("'DAY HH:MM'");
  start->needs(add_duration(command, "--window-length", set_length, "And for this long")->needs(start));
}

void add_last_resort_flags(CLI::App& command, v1::VmPolicy& policy) {
  const auto set_when_stuck = [&](const std::string& what) {
    policy.set_when_stuck(what == "pause"     ? v1::VmPolicy::PAUSE
                          : what == "restart" ? v1::VmPolicy::RESTART
                                              : v1::VmPolicy::WAIT);
  };
  command
      .add_option_function<std::string>(
          "--when-stuck", set_when_stuck,
          "If a drain cannot move it live: wait (the default), pause for longer, or restart on another host")
      ->transform(CLI::IsMember({"wait", "pause", "restart"}, CLI::ignore_case))
      ->type_name("WHAT");
  add_duration(
      command, "--longest-pause",
      [&](Duration limit) { policy.set_longest_pause_ms(whole_ms("--longest-pause", limit, 10min)); },
      "The limit of such a pause");
  add_duration(
      command, "--restart-notice",
      [&](Duration notice) { policy.set_restart_notice_ms(whole_ms("--restart-notice", notice, 30 * 24h)); },
      "Show such a restart for this long before the shutdown");
}

struct SetArguments {
  std::vector<std::string> names;
  v1::VmPolicy policy;
  v1::VmSpec spec;
  std::vector<std::string> cleared;
};

v1::SetVmSpecRequest change_of_spec(const CLI::App& command, const SetArguments& arguments) {
  std::set<std::string> fields = fields_given_to(command);
  for (const std::string& flag : arguments.cleared) {
    const CLI::Option* option = command.get_option_no_throw("--" + flag);
    if (option && option->count() > 0)
      throw Error(Exit::kBadInput, fmt::format("give --{0} or --clear {0}, not both", flag));
    fields.merge(fields_set_by(flag));
  }
  v1::SetVmSpecRequest request;
  *request.mutable_spec() = arguments.spec;
  request.mutable_fields()->Assign(fields.begin(), fields.end());
  return request;
}

void set_vms(Context& context, const CLI::App& command, const SetArguments& arguments) {
  v1::SetVmPolicyRequest request;
  *request.mutable_policy() = arguments.policy;
  for (const auto& [flag, field] : kFields) {
    if (command.count("--" + flag) > 0 || std::ranges::count(arguments.cleared, flag) > 0) request.add_fields(field);
  }
  v1::SetVmSpecRequest of_spec = change_of_spec(command, arguments);
  const bool changes_spec = !of_spec.fields().empty();
  // Each is a call of its own, and one could fail after the other.
  if (changes_spec && !request.fields().empty())
    throw Error(Exit::kBadInput, "change a guest's spec and its policy in separate commands");
  if (changes_spec && arguments.names.size() > 1 &&
      !(arguments.spec.qemu().disks().empty() && !arguments.spec.qemu().has_uefi()))
    throw Error(Exit::kBadInput, "VMs cannot share what they write; give --disk and --uefi for one at a time");
  if (!changes_spec && request.fields().empty())
    throw Error(Exit::kBadInput, "say what to change; see 'baton vm set --help'");

  const std::vector<std::string> etags = context.etags(arguments.names, &Client::first_etag_of_vm);
  // A name that was not found goes first, so that a mistyped one changes nothing.
  std::vector<size_t> order(arguments.names.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_partition(order, [&](size_t i) { return etags[i] == "none"; });
  std::set<std::string> seen;
  std::vector<v1::Vm> vms;
  // By their places in `vms`. Every change is stored before any is waited for.
  std::vector<std::pair<size_t, v1::SetVmPolicyRequest>> pending;
  for (const size_t i : order) {
    if (!seen.insert(arguments.names[i]).second) continue;
    const auto call = [&](auto method, auto& change) {
      change.set_name(arguments.names[i]);
      change.set_etag(etags[i]);
      change.set_idempotency_key(fmt::format("{}-{}", context.idempotency_key(), i));
      return context.client().call_until_stored(method, change);
    };
    try {
      vms.push_back(changes_spec ? call(&Stub::SetVmSpec, of_spec) : call(&Stub::SetVmPolicy, request));
    } catch (const Error& error) {
      if (vms.empty()) throw;
      throw Error(error.exit() == Exit::kUnreachable ? Exit::kUnreachable : Exit::kFailed,
                  fmt::format("changed {}, but stopped at {}: {}", counted(vms.size(), "VM"), arguments.names[i],
                              error.what()));
    }
    if (!changes_spec && !vms.back().has_spec()) pending.emplace_back(vms.size() - 1, request);
  }
  for (const auto& [place, repeat] : pending) vms[place] = context.client().call(&Stub::SetVmPolicy, repeat);
  std::string text;
  for (const v1::Vm& vm : vms) {
    text += changes_spec ? details(vm)
                         : fmt::format("{}: {}.\n", vm.name(), vm.has_policy() ? summary(vm.policy()) : "no policy");
  }
  context.print({text, list_view(vms).json});
}

}  // namespace

void add_policy_flags(CLI::App& command, v1::VmPolicy& policy) {
  add_duration(
      command, "--pause-budget",
      [&](Duration budget) { policy.set_pause_budget_ms(whole_ms("--pause-budget", budget, 10min)); },
      "The longest that any move may pause it");
  add_duration(
      command, "--max-guest-loss",
      [&](Duration loss) { policy.set_max_guest_loss_ms(whole_ms("--max-guest-loss", loss, 7 * 24h)); },
      "All that any move may cost it, in pauses and throttling");
  add_text(command, "--group", policy.mutable_group(), "Keep it apart from the other VMs of this group");
  const auto set_spread = [&](const std::string& over) {
    policy.set_spread(over == "racks" ? v1::VmPolicy::RACKS : v1::VmPolicy::HOSTS);
  };
  command.add_option_function<std::string>("--spread", set_spread, "On different hosts (the default), or racks")
      ->transform(CLI::IsMember({"hosts", "racks"}, CLI::ignore_case))
      ->type_name("OVER");
  command.add_option_function<int32_t>(
      "--priority", [&](int32_t priority) { policy.set_priority(priority); },
      "The higher moves first, from -1000 to 1000 (default 0)");
  add_duration(
      command, "--notice", [&](Duration notice) { policy.set_notice_ms(whole_ms("--notice", notice, 30 * 24h)); },
      "Show a planned move for this long before it begins");
  add_window_flags(command, policy);
  add_last_resort_flags(command, policy);
  command.add_flag_callback(
      "--no-compression", [&] { policy.set_no_compression(true); },
      "Never compress its state, so that the size of a move tells nothing of it");
}

void add_overrides(CLI::App& command, const std::function<v1::Overrides*()>& overrides) {
  command.add_flag_callback(
      "--override-budget", [overrides] { overrides()->set_budget(true); },
      "Use these settings even for a VM whose own budget is stricter. It is audited");
  command.add_flag_callback(
      "--emergency", [overrides] { overrides()->set_emergency(true); },
      "Give no notice, wait for no window, and go before other moves. It is audited");
}

void add_vm_set_command(CLI::App& vm, Context& context) {
  CLI::App& command =
      add_command(vm, "set", "Change what VMs ask of every move, or what stopped guests are made of",
                  {"baton vm set db-0 db-1 db-2 --group db --spread racks --pause-budget 50ms",
                   "baton vm set web-0 --notice 24h --window 'Sat 02:00' --window-length 4h",
                   "baton vm set trainer-0 --when-stuck pause --longest-pause 30s",
                   "baton vm set web-0 --clear notice,window", "baton vm set db --memory 8GiB --nic br0,vlan=10"});
  auto& arguments = on_run<SetArguments>(command, [&](const SetArguments& given) { set_vms(context, command, given); });
  settings::add_list(command, "VM", arguments.names, "Their names", settings::problem_with_name)
      ->type_name("")
      ->required();
  add_policy_flags(command, arguments.policy);
  add_flags_to_change_a_guest(command, arguments.spec);
  const auto problem_with = [](const std::string& flag) {
    return kFields.contains(flag) || !fields_set_by(flag).empty()
               ? ""
               : "'" + flag + "' is not the name of one of the flags above, such as notice";
  };
  settings::add_list(command, "--clear", arguments.cleared, "Remove what these flags set", problem_with)
      ->type_name("FLAG")
      ->allow_extra_args(false);
}

}  // namespace baton::cli
