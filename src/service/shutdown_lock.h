// Has logind refuse to shut the machine down or reboot it, for as long as that would end VMs.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

namespace baton::service {

// Does nothing unless systemd runs this process as a service, so that a trial cluster holds up nobody's reboot.
class ShutdownLock {
 public:
  ShutdownLock();

  // Never waits: logind is called on another thread.
  void set_needed(bool needed);

 private:
  void follow_need(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool needed_ = false;
  std::jthread thread_;
};

}  // namespace baton::service
