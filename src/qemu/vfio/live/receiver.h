// How a guest's VFIO devices arrive. The order is QEMU's own: a device takes all of its stream, then QEMU restores its
// configuration space and interrupts, and only then does it leave RESUMING. All of that comes before the grant.
#pragma once

#include "hypervisor/handover/backend.h"
#include "qemu/pages/stream.h"
#include "qemu/vfio/live/bank.h"

namespace baton::qemu::vfio {

class Receiver final : public handover::Receiver {
 public:
  Receiver(Bank& bank, const hypervisor::SharedLayout& shared, std::function<bool()> qemu_has_loaded);

  // Call it after the bank's, and after each wake's commands. Returns the news, if any. Throws handover::CorruptState
  // and handover::DeviceFailure.
  std::optional<vm::Loading> on_wake();
  bool have_loaded_all() const;

  bool ready() const override { return stage_ >= Stage::kLoading; }
  void load(const vm::Load& load) override;
  void finish(const peer::Finish& finish) override;
  std::optional<peer::Seal> digest() override;

 private:
  enum class Stage { kAwaitingDevices, kOpening, kLoading, kFinished, kStopping };

  struct Device {
    Stream stream;
    FrameReader reader;
    uint64_t landed = 0;
    // The end of the last frame that its driver has been given.
    uint64_t given = 0;
    vm::Loading::Device progress;
    bool has_news = false;
  };

  void feed(uint32_t number);
  void give(uint32_t number, const FrameReader::Frame& frame);

  Bank& bank_;
  const std::function<bool()> qemu_has_loaded_;
  Stage stage_ = Stage::kAwaitingDevices;
  std::vector<Device> devices_;
};

}  // namespace baton::qemu::vfio
