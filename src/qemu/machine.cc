// Sets QEMU up to be held in precopy, and follows its events.
#include "qemu/machine.h"

#include <sys/syscall.h>

#include <fstream>

namespace baton::qemu {
namespace {

constexpr Duration kAskAgainAfter = 1ms;
// The agent paces the stream.
constexpr uint64_t kUnlimitedBytesPerS = uint64_t{1} << 40;

nlohmann::json capabilities() {
  nlohmann::json list;
  for (const char* name :
       {"events", "return-path", "switchover-ack", "pause-before-switchover", "late-block-activate"}) {
    list.push_back({{"capability", name}, {"state", true}});
  }
  return {{"capabilities", list}};
}

}  // namespace

Machine::Machine(const hypervisor::VmArguments& arguments, v1::VmSpec spec, bool incoming)
    : arguments_(arguments),
      spec_(std::move(spec)),
      history_(arguments.history),
      process_(launch(command_line(spec_, arguments, incoming))),
      monitor_(std::move(process_.monitor), std::bind_front(&Machine::on_event, this)) {
  monitor_.post({.name = "migrate-set-capabilities", .arguments = capabilities()});
  monitor_.post({.name = "migrate-set-parameters", .arguments = {{"max-bandwidth", kUnlimitedBytesPerS}}});
}

void Machine::watch(hypervisor::Poller& poller) const {
  poller.watch(monitor_.fd());
  if (should_run_ && !running() && !continuing_) poller.wake_by(std::max(continue_at_, Time::clock::now()));
}

void Machine::on_wake(const hypervisor::Poller& poller) {
  if (poller.ready(monitor_.fd())) monitor_.on_readable();
  keep_running();
}

void Machine::run() {
  should_run_ = true;
  keep_running();
}

void Machine::keep_running() {
  if (!should_run_ || running() || continuing_ || Time::clock::now() < continue_at_) return;
  continuing_ = true;
  const auto on_answer = [this](const auto& /*answer*/) {
    continuing_ = false;
    continue_at_ = Time::clock::now() + kAskAgainAfter;
  };
  monitor_.post({.name = "cont", .on_return = on_answer, .on_error = on_answer});
}

void Machine::stop() {
  should_run_ = false;
  stopping_ = true;
  monitor_.post({.name = "stop", .on_return = [this](const nlohmann::json&) { stopping_ = false; }});
}

void Machine::migrate(const std::string& command, const Descriptor& socket) {
  migration_ = "none";
  monitor_.post({.name = "getfd", .arguments = {{"fdname", "stream"}}, .descriptor = socket.get()});
  monitor_.post({.name = command, .arguments = {{"uri", "fd:stream"}}});
}

bool Machine::is_parked() const {
  bool readable = false;
  std::error_code error;
  for (const auto& thread :
       std::filesystem::directory_iterator("/proc/" + std::to_string(process_.pid) + "/task", error)) {
    std::string call;
    std::ifstream(thread.path() / "syscall") >> call;
    if (call == std::to_string(SYS_sendmsg)) return true;
    readable |= !call.empty();
  }
  return !readable;
}

void Machine::on_event(const std::string& name, const nlohmann::json& data) {
  if (name == "MIGRATION") migration_ = data.at("status");
  if (name != "RESUME" && name != "STOP") return;
  running_ = name == "RESUME";
  record(running_ ? "run" : "stop");
}

void Machine::record(std::string_view event) const {
  history_.record(Time::clock::now(), event, {{"vm", arguments_.vm.value}, {"host", arguments_.host.value}});
}

}  // namespace baton::qemu
