// QEMU counts a request a moment after its sync has failed, so this asks several times, ever more seldom.
#include "qemu/machine/heard_errors.h"

namespace baton::qemu {
namespace {

constexpr Duration kShortestRest = 1ms;
constexpr Duration kLongestRest = 1s;
// For a failed sync to reach the count of its request.
constexpr Duration kTimeToCount = 20ms;

}  // namespace

void HeardErrors::on_failure() {
  rest_ = kShortestRest;
  ask_at_ = std::min(ask_at_, Time::clock::now() + rest_);
}

void HeardErrors::watch(hypervisor::Poller& poller) const {
  if (monitor_.idle()) poller.wake_by(ask_at_);
}

void HeardErrors::on_wake() {
  const Time now = Time::clock::now();
  if (now < ask_at_ || !monitor_.idle()) return;
  rest_ *= 2;
  ask_at_ = rest_ > kLongestRest ? kNever : now + rest_;
  monitor_.post({.name = "query-blockstats", .on_return = [this, now](const auto& all) { on_counts(all, now); }});
}

void HeardErrors::on_counts(const nlohmann::json& devices, Time asked_at) {
  for (const nlohmann::json& device : devices) {
    const auto found = std::ranges::find(disks_.all(), device.value("node-name", ""), &Disks::Disk::node);
    if (found == disks_.all().end()) continue;
    // Its driver repeats a command that has failed, and tells nobody if that succeeds. So its syncs go on failing.
    if (found->kind == Disks::Kind::kScsi) continue;
    const size_t disk = found - disks_.all().begin();
    const nlohmann::json& stats = device.at("stats");
    const Counts now{stats.at("failed_flush_operations"), stats.at("failed_wr_operations")};
    const Counts before = std::exchange(counts_[disk], now);
    if (before.settled_at != Time::min()) {
      if (asked_at < before.settled_at) counts_[disk].settled_at = before.settled_at;
    } else if (now.failed_flushes > before.failed_flushes) {
      on_heard(disk);
    } else if (now.failed_writes > before.failed_writes && relay_.owes_error()) {
      ask_if_cache_is_off(disk);
    }
  }
}

// QEMU examines the image's file to answer, so it is asked only now.
void HeardErrors::ask_if_cache_is_off(size_t disk) {
  const auto on_return = [this, disk](const nlohmann::json& devices) {
    for (const nlohmann::json& device : devices) {
      const nlohmann::json medium = device.value("inserted", nlohmann::json::object());
      if (medium.value("node-name", "") == disks_.all()[disk].node() && !medium.at("cache").at("writeback"))
        await_writes_in_flight(disk);
    }
  };
  monitor_.post({.name = "query-block", .on_return = on_return, .on_error = [](const std::string&) {}});
}

// Each of them may have been lost too, and has yet to make its own sync. An empty transaction waits for all requests.
void HeardErrors::await_writes_in_flight(size_t disk) {
  monitor_.post({.name = "transaction",
                 .arguments = {{"actions", nlohmann::json::array()}},
                 .on_return = [this, disk](const auto&) { on_heard(disk); }});
}

void HeardErrors::on_heard(size_t disk) {
  relay_.on_heard(disks_.all()[disk].file);
  counts_[disk].settled_at = Time::clock::now() + kTimeToCount;
  on_failure();
}

}  // namespace baton::qemu
