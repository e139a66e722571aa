// A guest with neither kind of disk costs QEMU no question.
#include "qemu/unsent_state.h"

namespace baton::qemu {
namespace {

bool begins_cached(const Disks::Disk& disk) {
  return disk.kind == Disks::Kind::kScsi && disk.is_written() && !disk.settings.write_through();
}

}  // namespace

void ask_about_scsi_caches(const Disks& disks, Monitor& monitor, const Disks::Done& done) {
  if (std::ranges::none_of(disks.all(), begins_cached)) return done("");
  const auto on_return = [&disks, done](const nlohmann::json& devices) {
    for (const nlohmann::json& device : devices) {
      const nlohmann::json medium = device.value("inserted", nlohmann::json::object());
      const auto disk = std::ranges::find(disks.all(), medium.value("node-name", ""), &Disks::Disk::node);
      if (disk != disks.all().end() && begins_cached(*disk) && !medium.at("cache").at("writeback"))
        return done("the guest has turned off the write cache of SCSI disk " + disk->image);
    }
    done("");
  };
  const auto on_error = [done](const std::string& why) {
    done("QEMU cannot say whether the write caches of the guest's SCSI disks are on: " + why);
  };
  monitor.post({.name = "query-block", .on_return = on_return, .on_error = on_error});
}

void UnsentState::on_attempt() {
  changes_before_ = changes_to_flash();
  cache_trouble_.clear();
  look_at_caches();
}

void UnsentState::on_switchover() {
  look_at_caches();
}

void UnsentState::look_at_caches() {
  ask_about_scsi_caches(disks_, monitor_, [this](const std::string& trouble) { cache_trouble_ = trouble; });
}

// A write that fails is a change too. Without the shim only the others can be seen, since QEMU syncs each at once.
uint64_t UnsentState::changes_to_flash() const {
  const auto flash = std::ranges::find(disks_.all(), Disks::Kind::kFlash, &Disks::Disk::kind);
  return flash == disks_.all().end() ? 0 : page_.changes_to_flash + syncs_.syncs_with_writes(flash->file);
}

std::string UnsentState::trouble() const {
  if (!cache_trouble_.empty() || changes_to_flash() == changes_before_) return cache_trouble_;
  return "the guest changed its UEFI variables as it was being copied, and QEMU would not send that";
}

}  // namespace baton::qemu
