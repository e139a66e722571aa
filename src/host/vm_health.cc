// Follows the events of a VM's processes, and words the warning.
#include "host/vm_health.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "migration/convergence/device_watch.h"
#include "migration/warnings.h"

namespace baton::host {
namespace {

constexpr Duration kRecent = 1h;
// Looks are counted, and not time, so that a spell in which the agent stood still is not held against a process.
constexpr Duration kLookEvery = 2s;
constexpr uint32_t kLooksToAnswer = 4;

}  // namespace

void VmHealth::on_event(const vm::Event& event) {
  // A ping is lost with its channel.
  if (event.has_pong() || event.has_found()) looks_since_answer_ = 0;
  if (event.has_identified() || event.running().answers_pings()) next_look_ = Time::min();
  if (event.has_found()) next_look_ = event.found().answers_pings() ? Time::min() : kNever;
  // From then on it only waits to be ended.
  if (event.has_powered_off() || event.has_never_ran()) stop_looking();
  if (event.has_found() || event.has_precopying()) hung_devices_.clear();
  if (event.has_pong()) network_trouble_ = event.network_trouble();
  if (event.has_hung()) hung_devices_.assign(event.faulty_devices().begin(), event.faulty_devices().end());
  if (!event.has_halt()) return;
  halt_is_news_ |= !halt_ || halt_->cause() != event.halt().cause();
  halt_ = event.halt();
}

void VmHealth::stop_looking() {
  next_look_ = kNever;
  unresponsive_ = false;
  network_trouble_.clear();
  looks_since_answer_ = 0;
  halt_is_news_ |= std::exchange(halt_, std::nullopt).has_value();
}

void VmHealth::on_exit(Time now, bool crashed) {
  stop_looking();
  hung_devices_.clear();
  std::erase_if(crashes_, [now](Time crash) { return crash <= now - kRecent; });
  if (crashed) crashes_.push_back(now);
}

std::optional<vm::Command> VmHealth::look(Time now) {
  if (now < next_look_) return std::nullopt;
  next_look_ = now + kLookEvery;
  unresponsive_ = looks_since_answer_ >= kLooksToAnswer;
  if (looks_since_answer_++ > 0) return std::nullopt;
  vm::Command ping;
  ping.mutable_ping();
  return ping;
}

std::string VmHealth::warning(Time now) const {
  std::vector<std::string> parts;
  if (unresponsive()) {
    parts.push_back(
        fmt::format("its process does not answer, so its guest may not be running, and {}; "
                    "`baton vm restart` starts another",
                    migration::kCannotMigrate));
  } else if (halt_ && halt_->cause() != v1::Halt::NONE) {
    parts.push_back(halt_->detail());
  } else if (!hung_devices_.empty()) {
    parts.push_back(migration::name_devices(hung_devices_) + " hung, so " + migration::kCannotMigrate);
  }
  if (!network_trouble_.empty()) parts.push_back("its guest has no network: " + network_trouble_);
  if (const auto crashes = crashes_.end() - std::ranges::upper_bound(crashes_, now - kRecent); crashes > 1)
    parts.push_back(fmt::format("it has crashed {} times in the last hour", crashes));
  return fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace baton::host
