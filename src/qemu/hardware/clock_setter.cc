// The agent's protocol is a line of JSON each way. Requests wait in the socket while no agent runs.
#include "qemu/hardware/clock_setter.h"

#include <sys/socket.h>

#include <array>

#include "base/log.h"
#include "hypervisor/ipc/channel.h"

namespace baton::qemu {
namespace {

// Less is left to the guest's own time service, which need not step the clock for it.
constexpr Duration kLongestLag = 1s;
// After one pause. A guest may refuse to have its clock set.
constexpr int kMostQuestions = 4;
constexpr size_t kLongestLine = 1024;
constexpr ssize_t kMostBeforeAnswer = 1 << 20;
// It makes the agent drop half a request, such as the guest's last host may have left.
constexpr char kResetParser = '\xff';

int64_t nanoseconds_of(ClockSetter::WallTime time) {
  return std::chrono::nanoseconds(time.time_since_epoch()).count();
}

}  // namespace

ClockSetter::ClockSetter(VmName vm, bool has_run) : vm_(std::move(vm)), has_run_(has_run) {
  std::tie(socket_, far_end_) = hypervisor::socket_pair();
}

void ClockSetter::on_running(WallTime now) {
  if (!std::exchange(has_run_, true)) return;
  questions_left_ = kMostQuestions;
  ask(now);
}

// So a guest that talks unasked wakes nobody.
void ClockSetter::watch(hypervisor::Poller& poller) const {
  if (!question_.empty()) poller.watch(socket_.get());
}

// An answer to another host's question may still come, so the id is this moment.
void ClockSetter::ask(WallTime now) {
  if (questions_left_-- <= 0) return;
  asked_at_ = now;
  question_ = std::to_string(nanoseconds_of(now));
  bytes_left_ = kMostBeforeAnswer;
  send({{"execute", "guest-get-time"}, {"id", question_}});
}

void ClockSetter::send(const nlohmann::json& request) const {
  const std::string line = kResetParser + request.dump() + '\n';
  ::send(socket_.get(), line.data(), line.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

void ClockSetter::on_readable(WallTime now) {
  std::array<char, kLongestLine> bytes{};
  const ssize_t length = std::max<ssize_t>(::recv(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT), 0);
  for (const char letter : std::string_view(bytes.data(), length)) {
    if (letter == '\n') {
      on_answer(now, nlohmann::json::parse(std::exchange(line_, {}), nullptr, /*allow_exceptions=*/false));
    } else if (line_.size() < kLongestLine) {
      line_ += letter;
    }
  }
  if ((bytes_left_ -= length) < 0) question_.clear();
}

void ClockSetter::on_answer(WallTime now, const nlohmann::json& answer) {
  if (question_.empty() || !answer.is_object() || answer.value("id", nlohmann::json{}) != question_) return;
  question_.clear();
  const nlohmann::json time = answer.value("return", nlohmann::json{});
  if (!time.is_number_integer()) return;
  // The guest read its clock after it was asked, so it is behind by this much at least.
  const int64_t lag_ns = nanoseconds_of(asked_at_) - std::max<int64_t>(time.get<int64_t>(), 0);
  if (std::chrono::nanoseconds(lag_ns) > kLongestLag) {
    log::info("setting_guest_clock", {{"vm", vm_.value}, {"behind_ms", lag_ns / 1'000'000}});
    send({{"execute", "guest-set-time"}, {"arguments", {{"time", nanoseconds_of(now)}}}});
    // That may reach the guest late.
    ask(now);
  } else if (now - asked_at_ > kLongestLag) {
    // An answer so late could hide a lag.
    ask(now);
  }
}

}  // namespace baton::qemu
