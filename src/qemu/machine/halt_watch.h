// Follows what QEMU knows of why a guest does not run: its storage is full, it has panicked, or it has nothing to boot.
#pragma once

#include "baton/v1/spec.pb.h"
#include "qemu/machine/disks.h"

namespace baton::qemu {

// The character device, a ring buffer, that has the end of the firmware's log.
inline constexpr const char* kFirmwareLog = "firmware";

class HaltWatch {
 public:
  explicit HaltWatch(const Disks& disks) : disks_(disks) {}

  void on_event(Time now, const std::string& name, const nlohmann::json& data);
  // The firmware causes no event, so call this now and then.
  void read_firmware_log(Monitor& monitor);
  // What the source of an arriving guest knew.
  void on_arrival(const v1::Halt& halt) {
    if (halt.cause() != v1::Halt::STORAGE_FULL) failure_ = halt.cause();
  }

  // QEMU has paused the guest, and keeps the write that found no room. It tries that again whenever the guest resumes.
  bool waits_for_room(Time now) const;
  v1::Halt halt(Time now) const;

 private:
  const Disks& disks_;
  // The image of the latest such write.
  std::string full_image_;
  Time runs_since_ = kNever;
  // It lasts until the guest is reset.
  v1::Halt::Cause failure_ = v1::Halt::NONE;
  std::string firmware_log_;
};

}  // namespace baton::qemu
