// How a guest's VFIO devices leave. Each has a stream and statuses of its own, as a simulated device has, so the
// agent's ledger and gate need not tell the two apart.
//
// A pause stops the vCPUs, asks each device while it still runs, makes them all quiet, and asks again. Until save() it
// can be undone with nothing to send again.
#pragma once

#include <map>

#include "hypervisor/handover/backend.h"
#include "qemu/pages/stream.h"
#include "qemu/vfio/live/bank.h"

namespace baton::qemu::vfio {

// Whoever runs the vCPUs brings the devices back to running first, and counts their times in the pause's.
class Sender final : public handover::Sender {
 public:
  Sender(Bank& bank, const hypervisor::SharedLayout& shared) : bank_(bank), shared_(shared) {}

  void watch(hypervisor::Poller& poller) const;
  // Call it after the bank's.
  void on_wake();

  bool busy() const override;
  std::vector<uint32_t> hung() const override { return bank_.hung(); }
  std::string trouble() const override;
  std::vector<uint32_t> troubled_devices() const override;
  vm::Devices take_statuses() override;
  Duration time_to_reach() const override { return {}; }
  Duration time_to_resume() const override { return {}; }

  void open(uint64_t attempt, const vm::BeginPrecopy& begin) override;
  void close() override;
  void start_streams() override;
  void query() override { ask_all(/*only_for_news=*/false); }
  Time stop() override;
  void read(const vm::Read& read) override;
  void throttle(uint32_t /*percent*/) override {}
  void resume() override;
  void suspend() override;
  void save() override;
  std::optional<vm::Stopped> saved() override;
  void prepare_to_stop() override { stage_ = Stage::kAboutToPause; }

 private:
  enum class Stage {
    kIdle,
    kPrecopy,
    kAboutToPause,
    kAwaitingVcpus,
    kAsking,
    kQuieting,
    kPaused,
    kStopping,
    kStopCopy
  };

  struct Device {
    Stream stream;
    Estimate latest;
    // It came while the devices were stopping.
    std::optional<vm::Read::Device> waiting_read;
  };

  void ask_all(bool only_for_news);
  void start_read(const vm::Read::Device& request);
  vm::DeviceStatus& report(uint32_t device, const Estimate& estimate);

  Bank& bank_;
  const hypervisor::SharedLayout& shared_;
  Stage stage_ = Stage::kIdle;
  std::string migration_;
  std::vector<Device> devices_;
  // The answer to a query has one for each device.
  std::map<uint32_t, vm::DeviceStatus> statuses_;
  Time look_at_ = kNever;
};

}  // namespace baton::qemu::vfio
