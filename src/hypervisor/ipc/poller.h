// Sleeps until a descriptor is ready or a time has come. A VM's processes need no more of an event loop than this.
#pragma once

#include <poll.h>

#include <algorithm>
#include <vector>

#include "base/units.h"
#include "hypervisor/ipc/channel.h"

namespace baton::hypervisor {

// Say afresh what to watch before each wait.
class Poller {
 public:
  void watch(int fd, short events = POLLIN) { watched_.push_back({fd, events, 0}); }
  void watch(const Channel& channel) { watch(channel.fd(), channel.backed_up() ? POLLIN | POLLOUT : POLLIN); }
  void wake_by(Time time) { wake_ = std::min(wake_, time); }

  void wait() {
    timespec timeout{};
    if (wake_ != kNever) {
      const Duration left = std::max(wake_ - Time::clock::now(), Duration::zero());
      timeout = {left / 1s, (left % 1s).count()};
    }
    ::ppoll(watched_.data(), watched_.size(), wake_ == kNever ? nullptr : &timeout, nullptr);
    std::erase_if(watched_, [](const pollfd& entry) { return entry.revents == 0; });
    ready_.swap(watched_);
    watched_.clear();
    wake_ = kNever;
  }

  // In the last wait.
  bool ready(int fd) const {
    return std::any_of(ready_.begin(), ready_.end(), [fd](const pollfd& entry) { return entry.fd == fd; });
  }

 private:
  std::vector<pollfd> watched_;
  std::vector<pollfd> ready_;
  Time wake_ = kNever;
};

}  // namespace baton::hypervisor
