// Uses QEMU's blkdebug driver. If QEMU refuses a step, the monitor throws, and the guest ends as in a crash.
#include "qemu/machine/flush_errors.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>

#include "base/system_error.h"

namespace baton::qemu {
namespace {

std::string path_of(const Disks::Disk& disk) {
  return "/machine/peripheral/" + disk.device;
}

std::string backend_of(const Disks::Disk& disk) {
  return path_of(disk) + "/virtio-backend";
}

std::string failing_node_of(const Disks::Disk& disk) {
  return "failing-" + disk.device;
}

void give_up(const std::string& why) {
  throw std::runtime_error("a disk could not be flushed, and the guest could not be told: " + why);
}

// In a list of QEMU's block devices.
const nlohmann::json& entry_of(const Disks::Disk& disk, const nlohmann::json& devices) {
  const auto is_its = [&](const nlohmann::json& device) { return device.value("qdev", "") == backend_of(disk); };
  const auto device = std::ranges::find_if(devices, is_its);
  if (device == devices.end()) give_up("QEMU does not list " + disk.device);
  return *device;
}

Monitor::Command attach(const Disks::Disk& disk, const std::string& node) {
  return {.name = "qom-set",
          .arguments = {{"path", path_of(disk)}, {"property", "drive"}, {"value", node}},
          .on_error = give_up};
}

}  // namespace

struct FlushErrors::Inbox {
  void add(uint32_t more) {
    disks |= more;
    ::eventfd_write(bell.get(), 1);
  }

  // A bit for each. A guest has 16 at most.
  std::atomic<uint32_t> disks = 0;
  const Descriptor bell{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
};

FlushErrors::FlushErrors(const Disks& disks, Monitor& monitor)
    : disks_(disks), monitor_(monitor), inbox_(std::make_shared<Inbox>()), failures_before_(disks.all().size()) {
  if (!inbox_->bell) throw_system_error("cannot make an eventfd");
}

FlushErrors::Report FlushErrors::reporter() const {
  return [inbox = inbox_](size_t disk) { inbox->add(1U << disk); };
}

void FlushErrors::report_all() const {
  inbox_->add(~0U);
}

bool FlushErrors::is_pending() const {
  return counting_ || inbox_->disks != 0;
}

bool FlushErrors::is_owed() const {
  return std::ranges::any_of(failures_before_, [](const auto& failures) { return failures.has_value(); });
}

void FlushErrors::watch(hypervisor::Poller& poller) const {
  poller.watch(inbox_->bell.get());
}

void FlushErrors::on_wake(const hypervisor::Poller& poller, bool disks_are_active) {
  if (eventfd_t rings = 0; poller.ready(inbox_->bell.get())) ::eventfd_read(inbox_->bell.get(), &rings);
  if (counting_ || !disks_are_active) return;
  const uint32_t failed_disks = inbox_->disks.exchange(0);
  if (!std::exchange(may_have_heard_, false) && failed_disks == 0) return;
  counting_ = true;
  if (failed_disks == 0) return count(failed_disks);
  const auto on_return = [this, failed_disks](const nlohmann::json& devices) {
    count(with_write_cache(failed_disks, devices));
  };
  const auto on_error = [this, failed_disks](const std::string&) { count(failed_disks); };
  monitor_.post({.name = "query-block", .on_return = on_return, .on_error = on_error});
}

void FlushErrors::count(uint32_t failed_disks) {
  monitor_.post(
      {.name = "query-blockstats", .on_return = std::bind_front(&FlushErrors::on_counts, this, failed_disks)});
}

// If a guest has turned the cache off, QEMU syncs each write before it answers, and the guest sends no flush to fail.
uint32_t FlushErrors::with_write_cache(uint32_t failed_disks, const nlohmann::json& devices) const {
  const nlohmann::json::json_pointer has_cache("/inserted/cache/writeback");
  for (size_t number = 0; number < disks_.all().size(); ++number) {
    if (!entry_of(disks_.all()[number], devices).value(has_cache, true)) failed_disks &= ~(1U << number);
  }
  return failed_disks;
}

void FlushErrors::on_counts(uint32_t failed_disks, const nlohmann::json& devices) {
  counting_ = false;
  for (size_t number = 0; number < failures_before_.size(); ++number) {
    const Disks::Disk& disk = disks_.all()[number];
    const nlohmann::json& counts = entry_of(disk, devices).at("stats");
    const uint64_t failures = counts.at("failed_flush_operations");
    std::optional<uint64_t>& before = failures_before_[number];
    // A disk that the guest has not written on this host has nothing to lose.
    if ((failed_disks >> number & 1U) != 0 && counts.at("wr_operations") != 0) {
      if (!std::exchange(before, failures)) fail_flushes(disk);
    } else if (before && failures > *before) {
      before.reset();
      allow_flushes(disk);
    }
  }
}

void FlushErrors::fail_flushes(const Disks::Disk& disk) {
  const nlohmann::json rule{{"event", "none"}, {"iotype", "flush"}, {"errno", EIO}};
  monitor_.post({.name = "blockdev-add",
                 .arguments = {{"driver", "blkdebug"},
                               {"node-name", failing_node_of(disk)},
                               {"image", disk.node()},
                               {"inject-error", nlohmann::json::array({rule})}},
                 .on_error = give_up});
  monitor_.post(attach(disk, failing_node_of(disk)));
  // QEMU skips the flush of a node that has never been written. A write of no bytes is enough.
  const auto on_return = [](const nlohmann::json& complaint) {
    if (!complaint.get<std::string>().empty()) give_up(complaint);
  };
  monitor_.post({.name = "human-monitor-command",
                 .arguments = {{"command-line", "qemu-io -d " + backend_of(disk) + " \"write -q 0 0\""}},
                 .on_return = on_return,
                 .on_error = give_up});
}

void FlushErrors::allow_flushes(const Disks::Disk& disk) {
  monitor_.post(attach(disk, disk.node()));
  monitor_.post({.name = "blockdev-del", .arguments = {{"node-name", failing_node_of(disk)}}});
}

}  // namespace baton::qemu
