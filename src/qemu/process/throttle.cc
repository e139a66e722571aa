// A thread is traced only while it is held, so QEMU's signals to it are not delayed otherwise.
#include "qemu/process/throttle.h"

#include <sys/ptrace.h>
#include <sys/wait.h>

#include <cstring>

namespace baton::qemu {
namespace {

constexpr Duration kPeriod = 10ms;
// A thread can be let go only once it has come to a halt.
constexpr Duration kLookAgainAfter = 200us;

// False if it has yet to halt.
bool let_go(pid_t thread) {
  int status = 0;
  const pid_t halted = ::waitpid(thread, &status, __WALL | WNOHANG);
  if (halted == 0) return false;
  if (halted < 0 || !WIFSTOPPED(status)) return true;
  // It may have halted for a signal instead, which it must still get.
  const bool interrupted = status >> 16 == PTRACE_EVENT_STOP;
  ::ptrace(PTRACE_DETACH, thread, nullptr, static_cast<long>(interrupted ? 0 : WSTOPSIG(status)));
  return true;
}

}  // namespace

void Throttle::set(uint32_t percent) {
  percent_ = percent;
  hold_at_ = percent == 0 ? kNever : std::min(hold_at_, Time::clock::now());
  if (percent > 0) return;
  trouble_.clear();
  release();
}

void Throttle::watch(hypervisor::Poller& poller) const {
  poller.wake_by(held_.empty() ? hold_at_ : release_at_);
}

void Throttle::on_wake(bool runs) {
  const Time now = Time::clock::now();
  if (!held_.empty() && (!runs || now >= release_at_)) release();
  if (!held_.empty() || now < hold_at_) return;
  if (runs) return hold();
  hold_at_ = now + kPeriod;
}

void Throttle::hold() {
  for (const pid_t thread : threads_) {
    if (::ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) != 0) {
      trouble_ = std::string("cannot throttle the guest: ptrace: ") + std::strerror(errno) +
                 "; allow that, or migrate with --max-throttle 0";
      continue;
    }
    ::ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
    held_.push_back(thread);
  }
  const Time now = Time::clock::now();
  release_at_ = now + kPeriod * percent_ / 100;
  hold_at_ = now + kPeriod;
}

// The guest's share counts from here, so it does not pay for this process being late.
void Throttle::release() {
  if (held_.empty()) return;
  std::erase_if(held_, let_go);
  const Time now = Time::clock::now();
  release_at_ = now + kLookAgainAfter;
  if (percent_ > 0) hold_at_ = now + kPeriod * (100 - percent_) / 100;
}

}  // namespace baton::qemu
