// An inhibitor lock is a descriptor from logind, and lasts until that is closed.
#include "service/shutdown_lock.h"

#include <fcntl.h>
#include <systemd/sd-bus.h>

#include <cstring>
#include <memory>

#include "base/descriptor.h"
#include "base/log.h"
#include "base/units.h"

namespace baton::service {
namespace {

// logind may first have to start polkitd.
constexpr uint64_t kCallTimeoutUs = 10'000'000;
constexpr Duration kRetryAfter = 60s;

// Logs why, if there is none to be had.
Descriptor take_lock() {
  sd_bus* bus = nullptr;
  sd_bus_message* reply = nullptr;
  int borrowed = -1;
  int result = ::sd_bus_open_system(&bus);
  if (result >= 0) result = ::sd_bus_set_method_call_timeout(bus, kCallTimeoutUs);
  if (result >= 0) {
    result = ::sd_bus_call_method(bus, "org.freedesktop.login1", "/org/freedesktop/login1",
                                  "org.freedesktop.login1.Manager", "Inhibit", nullptr, &reply, "ssss", "shutdown",
                                  "baton-host", "This host has VMs; drain it first", "block");
  }
  if (result >= 0) result = ::sd_bus_message_read(reply, "h", &borrowed);
  if (result < 0) log::warning("cannot guard the VMs against a shutdown", {{"logind", std::strerror(-result)}});
  Descriptor lock{result < 0 ? -1 : ::fcntl(borrowed, F_DUPFD_CLOEXEC, 0)};
  ::sd_bus_message_unref(reply);
  ::sd_bus_close_unref(bus);
  return lock;
}

}  // namespace

ShutdownLock::ShutdownLock() {
  if (std::getenv("NOTIFY_SOCKET")) thread_ = std::jthread{[this](const std::stop_token& stop) { follow_need(stop); }};
}

void ShutdownLock::set_needed(bool needed) {
  const std::lock_guard guard{mutex_};
  if (std::exchange(needed_, needed) != needed) changed_.notify_one();
}

void ShutdownLock::follow_need(const std::stop_token& stop) {
  std::unique_lock guard{mutex_};
  const auto is_needless = [this] { return !needed_; };
  while (changed_.wait(guard, stop, [this] { return needed_; }) && !stop.stop_requested()) {
    guard.unlock();
    const Descriptor lock = take_lock();
    guard.lock();
    lock ? changed_.wait(guard, stop, is_needless) : changed_.wait_for(guard, stop, kRetryAfter, is_needless);
  }
}

}  // namespace baton::service
