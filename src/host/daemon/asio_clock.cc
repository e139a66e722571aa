// Moves the timer as seldom as it can.
#include "host/daemon/asio_clock.h"

#include <fcntl.h>

#include <array>
#include <boost/asio/post.hpp>
#include <cstring>

namespace baton::host {

AsioClock::AsioClock(boost::asio::io_context& io, std::function<void()> on_wake,
                     std::function<void(Haste)> hurry_others)
    : io_(io), on_wake_(std::move(on_wake)), hurry_others_(std::move(hurry_others)), timer_(io) {
  if (set_haste(Haste::kInPause)) statistics_ = Descriptor{::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)};
  set_haste(Haste::kShortTurns);
}

// This thread has the priority first and last, or it might have to wait before it could change the others'.
void AsioClock::hurry(bool on) {
  const Haste haste = on ? Haste::kInPause : Haste::kShortTurns;
  if (on) set_haste(haste);
  hurry_others_(haste);
  if (!on) set_haste(haste);
}

// The second figure is the time spent on a run queue, in nanoseconds.
Duration AsioClock::time_behind_ordinary_work() {
  std::array<char, 96> text{};
  if (!statistics_ || ::pread(statistics_.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  const char* second = std::strchr(text.data(), ' ');
  return Duration{second ? std::strtoll(second, nullptr, 10) : 0};
}

void AsioClock::wake_at(Time time) {
  wanted_ = time;
  schedule();
}

void AsioClock::schedule() {
  if (posted_) return;
  if (wanted_ <= now()) {
    posted_ = true;
    boost::asio::post(io_, lifetime_.guard([this] {
      posted_ = false;
      wake_if_due();
    }));
  } else if (wanted_ < rings_at_) {
    rings_at_ = wanted_;
    timer_.expires_at(rings_at_);
    timer_.async_wait(lifetime_.guard([this](boost::system::error_code replaced) {
      if (replaced) return;
      rings_at_ = kNever;
      wake_if_due();
    }));
  }
}

void AsioClock::wake_if_due() {
  if (wanted_ > now()) return schedule();
  wanted_ = kNever;
  on_wake_();
}

}  // namespace baton::host
