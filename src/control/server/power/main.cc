// baton-power: makes one call of a fence agent for a controller. answer.h has its arguments.
//
// It is a process of its own for two reasons. It kills its whole process group at the deadline, or when the controller
// dies, even if that controller is stopped. And only it reads the password, which so never enters the controller.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <span>

#include "base/system_error.h"
#include "base/version.h"
#include "control/power/agent_flags.h"
#include "control/power/agent_options.h"
#include "control/power/refused_agents.h"
#include "control/server/power/answer.h"
#include "control/server/power/identity.h"
#include "control/server/power/ipmitool.h"
#include "control/server/power/snmp_tools.h"

namespace baton::control {
namespace {

constexpr int kAnswerFd = 3;

enum Argument { kAction = 1, kDeadline, kAgent, kCredentials, kUuid, kFirstOption };

[[noreturn]] void end_with(std::string_view answer) {
  std::ignore = ::write(kAnswerFd, answer.data(), answer.size());
  ::kill(0, SIGKILL);
  std::_Exit(1);
}

[[noreturn]] void answer(PowerAnswer letter, const std::string& explanation = "") {
  end_with(static_cast<char>(letter) + explanation);
}

void end_by(int64_t deadline_ms) {
  for (const int signal : {SIGALRM, SIGHUP, SIGINT, SIGTERM})
    std::signal(signal, [](int) { end_with("?it did not answer in time"); });
  std::signal(SIGPIPE, SIG_IGN);
  ::prctl(PR_SET_PDEATHSIG, SIGALRM);
  timer_t timer{};
  const itimerspec at{.it_value = {.tv_sec = deadline_ms / 1000, .tv_nsec = deadline_ms % 1000 * 1'000'000 + 1}};
  if (::timer_create(CLOCK_MONOTONIC, nullptr, &timer) != 0 || ::timer_settime(timer, TIMER_ABSTIME, &at, nullptr) != 0)
    throw_system_error("cannot set a timer");
}

std::pair<std::string, std::string> key_and_value(absl::string_view line) {
  std::pair<std::string, std::string> option = absl::StrSplit(line, absl::MaxSplits('=', 1));
  absl::StripAsciiWhitespace(&option.first);
  absl::StripAsciiWhitespace(&option.second);
  return option;
}

void add_credentials(const std::string& path, AgentOptions& options) {
  std::ifstream file(path);
  if (!file) throw_system_error("the controller cannot read " + path);
  int number = 1;
  for (std::string line; std::getline(file, line); ++number) {
    auto [key, value] = key_and_value(absl::StripPrefix(line, "\xEF\xBB\xBF"));
    if ((key.empty() && value.empty()) || key.starts_with('#')) continue;
    // The agents take such quotes off too.
    if (value.size() > 1 && value.starts_with('"') && value.ends_with('"')) value = value.substr(1, value.size() - 2);
    const bool is_known = key == "username" || std::ranges::count(kSecretOptions, key) > 0;
    const bool is_password = key == "password" || key == "snmp_priv_passwd" || key == "community";
    if (!is_known || (is_password ? std::ranges::any_of(value, absl::ascii_iscntrl) : !is_plain_value(value))) {
      throw std::runtime_error("line " + std::to_string(number) + " of " + path +
                               " is not a credential, such as username=NAME or password=TEXT");
    }
    options[key] = value;
  }
}

// Throws if the agent says of itself that it lacks a flag which is to be on, or always sets one which is to be off.
void require_support(const std::string& agent_path, const std::string& flag, bool on) {
  static const std::string kMetadata = run_tool({agent_path}, "action=metadata\n").output;
  if (!absl::StrContains(kMetadata, "</parameters>")) return;
  const size_t start = std::min(kMetadata.find("<parameter name=\"" + flag + "\""), kMetadata.size());
  const std::string parameter = kMetadata.substr(start, kMetadata.find("</parameter>", start) - start);
  if (on && parameter.empty()) throw std::runtime_error("its agent has no option " + flag + ", and would ignore it");
  if (!on && absl::StrContains(parameter, "default=\"1\""))
    throw std::runtime_error("its agent cannot turn " + flag + " off; leave that option out");
}

// The agents look only at whether a flag is present, so one that is off is left out. Of lanplus they read the value.
void settle_flags(const std::string& agent_path, AgentOptions& options) {
  if (const std::string problem = problem_with_flags(options); !problem.empty()) throw std::runtime_error(problem);
  for (const std::string flag : kFlagOptions) {
    const std::optional<bool> on = flag_in(options, flag);
    if (!on.has_value()) continue;
    options[flag] = *on ? "1" : "0";
    if (flag == "lanplus") continue;
    const bool guards_password = flag == "ssh" || flag == "ssl" || flag == "ssl_secure";
    if (!*on || guards_password) require_support(agent_path, flag, *on);
    if (!*on) options.erase(flag);
  }
}

AgentOptions options_from(std::span<char*> arguments, const std::string& agent) {
  // Baton reads the power back itself, so the agent need not wait first.
  AgentOptions options{{"power_wait", "0"}};
  for (const char* argument : arguments.subspan(kFirstOption)) {
    const auto [key, value] = key_and_value(argument);
    if (!is_device_option(key) || !is_plain_value(value))
      throw std::runtime_error("it has an option that is not allowed");
    options[key] = value;
  }
  // An earlier version may have stored it.
  const std::string objection = objection_to_agent(agent, options.contains("plug") ? options.at("plug") : "");
  if (!objection.empty()) throw std::runtime_error(objection);
  settle_flags(arguments[kAgent], options);
  if (*arguments[kCredentials] != '\0') add_credentials(arguments[kCredentials], options);
  // The SNMP agents put secrets between single quotes in a command line, and escape nothing.
  const auto has_quote = [](const auto& option) { return absl::StrContains(option.second, "'"); };
  if (!runs_ipmitool(agent) && agent != kRedfishAgent && std::ranges::any_of(options, has_quote))
    throw std::runtime_error("its credentials have a single quote, which this agent may not pass on safely");
  return options;
}

// Every user of the machine can read a process's arguments. Returns the variables with which the agent must be run.
std::vector<std::string> hide_secrets(const std::string& agent, AgentOptions& options) {
  if (runs_ipmitool(agent)) return hide_ipmi_secrets(options);
  if (runs_snmp_tools(agent)) return hide_snmp_secrets(agent, options);
  return {};
}

[[noreturn]] void run(std::span<char*> arguments) {
  end_by(std::stoll(arguments[kDeadline]));
  const std::string agent = std::filesystem::path(arguments[kAgent]).filename();
  const AgentOptions options = options_from(arguments, agent);
  if (*arguments[kUuid] != '\0' && !belongs_to(arguments[kUuid], agent, options))
    answer(PowerAnswer::kOtherMachine, "it belongs to another machine, going by the firmware's UUID");

  // Without an action an agent reboots the host, and with any argument it ignores its input.
  const bool cuts = std::string_view(arguments[kAction]) == "off";
  std::string input = cuts ? "action=off\n" : "action=status\n";
  AgentOptions passed = options;
  const auto variables = hide_secrets(agent, passed);
  for (const auto& [key, value] : passed) {
    const char* const quote = is_plain_value(value) ? "" : "\"";
    input.append(key).append("=").append(quote).append(value).append(quote).append("\n");
  }
  const ToolResult result = run_tool({arguments[kAgent]}, input, variables);
  if (result.status == 0) answer(cuts ? PowerAnswer::kOff : PowerAnswer::kOn);
  // A shell or Python that cannot run the agent exits with 2 as well.
  if (!cuts && result.status == 2 && absl::StrContains(result.output, "Status: OFF")) answer(PowerAnswer::kOff);
  answer(PowerAnswer::kUnknown, result.complaint(options));
}

}  // namespace
}  // namespace baton::control

int main(int argc, char** argv) {
  using namespace baton::control;
  become_ipmitool_if_asked({argv, static_cast<size_t>(argc)});
  run_snmp_tool_if_asked({argv, static_cast<size_t>(argc)});
  baton::answer_version_flag("baton-power", argc, argv);
  if (argc < kFirstOption || ::getpgrp() != ::getpid()) {
    std::fputs("baton-power is a part of a controller, which baton-controller starts. See `baton fencing --help`.\n",
               stderr);
    return 2;
  }
  try {
    run({argv, static_cast<size_t>(argc)});
  } catch (const std::exception& error) {
    answer(PowerAnswer::kUnknown, error.what());
  }
}
