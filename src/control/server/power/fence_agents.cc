// Starts baton-power, and reads its answer.
#include "control/server/power/fence_agents.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/descriptor.h"
#include "base/system_error.h"
#include "control/power/agent_options.h"
#include "control/server/power/answer.h"
#include "hypervisor/ipc/spawn.h"

namespace baton::control {

void FenceAgents::call(Call call, std::function<void(Result)> done) {
  const auto answer = [this, done = std::move(done)](Result result) {
    core_.run([done, result = std::move(result)] { done(result); });
  };
  try {
    std::thread([this, call = std::move(call), answer] { answer(run(call)); }).detach();
  } catch (const std::system_error& error) {
    answer({.error = error.what()});
  }
}

PowerDevices::Result FenceAgents::run(const Call& call) const try {
  const v1::PowerDevice& device = call.device;
  const std::string& credentials = device.credentials();
  if (!is_agent_name(device.agent()) || !(credentials.empty() || is_valid_name(credentials)))
    return {.error = "its record is damaged; give the host its devices again"};
  std::vector<std::string> arguments{call.action == Action::kCut ? "off" : "status",
                                     std::to_string(to_ms(call.deadline.time_since_epoch())),
                                     folders_.agents / device.agent(),
                                     credentials.empty() ? "" : folders_.credentials / credentials, call.firmware_uuid};
  for (const auto& [key, value] : device.options()) arguments.push_back(std::string(key).append("=").append(value));

  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw_system_error("cannot run baton-power");
  const Descriptor ours{ends[0]};
  Descriptor theirs{ends[1]};
  const pid_t process =
      hypervisor::spawn({.path = std::filesystem::read_symlink("/proc/self/exe").replace_filename("baton-power"),
                         .arguments = std::move(arguments),
                         .descriptors = {theirs.get()},
                         .own_process_group = true});
  theirs = {};
  // It answers in one write.
  std::array<char, PIPE_BUF> answer{};
  const ssize_t size = TEMP_FAILURE_RETRY(::read(ours.get(), answer.data(), answer.size()));
  // If it was killed, its agent was not.
  ::kill(-process, SIGKILL);
  TEMP_FAILURE_RETRY(::waitpid(process, nullptr, 0));
  if (size <= 0) return {.error = "baton-power ended without an answer"};

  const std::string explanation(answer.data() + 1, size - 1);
  switch (PowerAnswer{answer[0]}) {
    case PowerAnswer::kOn:
      return {State::kOn};
    case PowerAnswer::kOff:
      return {State::kOff};
    case PowerAnswer::kOtherMachine:
      return {State::kOtherMachine, explanation};
    default:
      return {State::kUnknown, explanation};
  }
} catch (const std::exception& error) {
  return {.error = error.what()};
}

}  // namespace baton::control
