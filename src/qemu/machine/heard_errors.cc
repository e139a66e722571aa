// QEMU counts a request a moment after its sync has failed, so this asks several times, ever more seldom.
#include "qemu/machine/heard_errors.h"

namespace baton::qemu {
namespace {

constexpr Duration kShortestRest = 1ms;
constexpr Duration kLongestRest = 1s;

// A SCSI driver repeats a command that has failed, and tells nobody if that succeeds. Firmware gets no error from its
// flash. So their syncs go on failing.
bool can_hear(const Disks::Disk& disk) {
  return disk.kind != Disks::Kind::kScsi && disk.kind != Disks::Kind::kFlash;
}

}  // namespace

void HeardErrors::on_failure() {
  rest_ = kShortestRest;
  ask_at_ = std::min(ask_at_, Time::clock::now() + rest_);
}

void HeardErrors::watch(hypervisor::Poller& poller) const {
  if (monitor_.idle()) poller.wake_by(ask_at_);
}

void HeardErrors::on_wake(bool guest_runs) {
  if (ask_at_ == kNever) return;
  bool is_news = false;
  for (size_t number = 0; const Disks::Disk& disk : disks_.all()) {
    Loss& known = losses_[number++];
    const uint64_t loss = relay_.unheard_loss(disk.file);
    if (loss != known.number) known = {.number = loss};
    // QEMU's monitor waits for the syncs with which it stops a guest, and for those of flash.
    if (!guest_runs || !can_hear(disk)) relay_.release(disk.file, loss);
    is_news |= loss != 0 && can_hear(disk) && !known.counts;
  }
  const Time now = Time::clock::now();
  if (is_news && !std::exchange(awaits_first_counts_, true)) return ask();
  if (now < ask_at_ || !monitor_.idle()) return;
  rest_ *= 2;
  ask_at_ = rest_ > kLongestRest ? kNever : now + rest_;
  ask();
}

// The answer says nothing of a loss that is found after this.
void HeardErrors::ask() {
  const auto on_return = [this, losses = losses_](const nlohmann::json& devices) {
    awaits_first_counts_ = false;
    for (const nlohmann::json& device : devices) {
      const auto found = std::ranges::find(disks_.all(), device.value("node-name", ""), &Disks::Disk::node);
      if (found == disks_.all().end() || !can_hear(*found)) continue;
      const size_t disk = found - disks_.all().begin();
      const nlohmann::json& stats = device.at("stats");
      on_counts(disk, losses[disk].number, {stats.at("failed_flush_operations"), stats.at("failed_wr_operations")});
    }
  };
  monitor_.post({.name = "query-blockstats", .on_return = on_return});
}

void HeardErrors::on_counts(size_t disk, uint64_t loss, const Counts& counts) {
  if (loss == 0 || loss != losses_[disk].number) return;
  const SyncRelay::FileId& file = disks_.all()[disk].file;
  const std::optional<Counts> before = std::exchange(losses_[disk].counts, counts);
  if (!before) {
    relay_.release(file, loss);
  } else if (counts.failed_flushes > before->failed_flushes) {
    relay_.on_heard(file, loss);
  } else if (counts.failed_writes > before->failed_writes) {
    ask_if_cache_is_off(disk, loss);
  }
}

// QEMU examines the image's file to answer, so it is asked only now.
void HeardErrors::ask_if_cache_is_off(size_t disk, uint64_t loss) {
  const auto on_return = [this, disk, loss](const nlohmann::json& devices) {
    for (const nlohmann::json& device : devices) {
      const nlohmann::json medium = device.value("inserted", nlohmann::json::object());
      if (medium.value("node-name", "") == disks_.all()[disk].node() && !medium.at("cache").at("writeback"))
        await_writes_in_flight(disk, loss);
    }
  };
  monitor_.post({.name = "query-block", .on_return = on_return, .on_error = [](const std::string&) {}});
}

// Each of them may have been lost too, and has yet to make its own sync. An empty transaction waits for all requests.
void HeardErrors::await_writes_in_flight(size_t disk, uint64_t loss) {
  monitor_.post({.name = "transaction",
                 .arguments = {{"actions", nlohmann::json::array()}},
                 .on_return = [this, disk, loss](const auto&) { relay_.on_heard(disks_.all()[disk].file, loss); }});
}

}  // namespace baton::qemu
