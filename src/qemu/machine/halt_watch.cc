// Only a write can tell whether there is room, since a thin volume shows none of that. So the guest is simply resumed.
#include "qemu/machine/halt_watch.h"

#include <fmt/core.h>

namespace baton::qemu {
namespace {

// A guest that has run for so long has had its write taken.
constexpr Duration kHasRoomAfter = 2s;
// SeaBIOS's last line. It does not try again.
constexpr std::string_view kNothingToBoot = "No bootable device.\n";

}  // namespace

void HaltWatch::on_event(Time now, const std::string& name, const nlohmann::json& data) {
  if (!waits_for_room(now)) full_image_.clear();
  if (name == "RESUME") runs_since_ = now;
  if (name == "STOP") runs_since_ = kNever;
  if (name == "GUEST_PANICKED") failure_ = v1::Halt::PANICKED;
  if (name == "RESET") failure_ = v1::Halt::NONE;
  if (name != "BLOCK_IO_ERROR" || data.at("action") != "stop") return;
  const auto disk = std::ranges::find(disks_.all(), data.value("node-name", ""), &Disks::Disk::node);
  full_image_ = disk == disks_.all().end() ? "its disk" : "image " + disk->image;
  // QEMU may hold this event back until after those of the pause.
  if (runs_since_ != kNever) runs_since_ = now;
}

void HaltWatch::read_firmware_log(Monitor& monitor) {
  const auto on_return = [this](const nlohmann::json& more) {
    if (more.get<std::string>().empty()) return;
    firmware_log_ += more.get<std::string>();
    firmware_log_.erase(0, firmware_log_.size() - std::min(firmware_log_.size(), kNothingToBoot.size()));
    if (firmware_log_ == kNothingToBoot) {
      failure_ = v1::Halt::CANNOT_BOOT;
    } else if (failure_ == v1::Halt::CANNOT_BOOT) {
      failure_ = v1::Halt::NONE;
    }
  };
  monitor.post(
      {.name = "ringbuf-read", .arguments = {{"device", kFirmwareLog}, {"size", 4096}}, .on_return = on_return});
}

bool HaltWatch::waits_for_room(Time now) const {
  return !full_image_.empty() && (runs_since_ == kNever || now < runs_since_ + kHasRoomAfter);
}

v1::Halt HaltWatch::halt(Time now) const {
  v1::Halt halt;
  halt.set_cause(waits_for_room(now) ? v1::Halt::STORAGE_FULL : failure_);
  if (halt.cause() == v1::Halt::STORAGE_FULL) {
    halt.set_detail(fmt::format(
        "its guest is paused, since the storage has no room for a write to {}; it resumes by itself once there is room",
        full_image_));
  } else if (halt.cause() == v1::Halt::PANICKED) {
    halt.set_detail("its guest's kernel has panicked; `baton vm console` may say why, and `baton vm restart` boots it");
  } else if (halt.cause() == v1::Halt::CANNOT_BOOT) {
    halt.set_detail(
        "its firmware has found nothing to boot; the first disk must boot with a BIOS, or else the guest needs --uefi");
  }
  return halt;
}

}  // namespace baton::qemu
