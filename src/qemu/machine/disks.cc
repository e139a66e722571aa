// QEMU refuses to list its nodes while one has no driver, and names that one.
#include "qemu/machine/disks.h"

#include <fmt/core.h>

#include "qemu/disk/flusher.h"
#include "qemu/machine/images.h"

namespace baton::qemu {
namespace {

Monitor::Command export_of(const Disks::Disk& disk) {
  return {.name = "block-export-add",
          .arguments = {{"type", "nbd"},
                        {"id", disk.node()},
                        {"name", disk.device},
                        {"node-name", disk.node()},
                        {"allow-inactive", true}}};
}

// A base's node is named after its disk's, such as disk0.b.b. QEMU allows a name 31 characters.
void name_nodes(nlohmann::json& options, const std::string& name) {
  options["node-name"] = name;
  if (options.contains("backing") && !options["backing"].is_null()) name_nodes(options["backing"], name + ".b");
}

bool has_lost_a_driver(const nlohmann::json& options, const std::string& complaint) {
  if (complaint.ends_with(fmt::format(" {} is ejected", options.at("node-name").get<std::string>()))) return true;
  const nlohmann::json base = options.value("backing", nlohmann::json{});
  return !base.is_null() && has_lost_a_driver(base, complaint);
}

}  // namespace

Disks::Disks(std::span<const ImageFile> images, const v1::QemuSettings& settings) {
  for (; !images.empty(); images = images.subspan(1)) {
    const ImageFile& image = images.front();
    if (!image.is_disk() || image.use == ImageUse::kBase) continue;
    const int number = static_cast<int>(disks_.size());
    Disk disk{fmt::format("virtio-disk{}", number), block_device(images), image.name,
              SyncRelay::id_of(image.descriptor), Kind::kFlash};
    name_nodes(disk.options, fmt::format("disk{}", number));
    if (image.use != ImageUse::kUefiVariables) {
      disk.settings = settings.disks(number);
      disk.kind = is_on_scsi(disk.settings) ? Kind::kScsi
                  : settings.has_uefi()     ? Kind::kVirtioWithFixedCache
                                            : Kind::kVirtio;
    }
    disks_.push_back(std::move(disk));
  }
}

void Disks::check(Monitor& monitor, const Done& done) {
  const auto on_status = [this](const nlohmann::json& status) {
    migration_is_ending_ = status.at("status") == "finish-migrate";
  };
  const auto on_nodes = [this, done](const nlohmann::json&) {
    suspected_ = migration_is_ending_;
    done(suspected_ ? "its migration has yet to end" : "");
  };
  const auto on_error = [this, &monitor, done](const std::string& why) {
    for (Disk& disk : disks_) {
      if (has_lost_a_driver(disk.options, why)) return replace(monitor, disk, done);
    }
    done(why);
  };
  monitor.post({.name = "query-status", .on_return = on_status});
  monitor.post(
      {.name = "query-named-block-nodes", .arguments = {{"flat", true}}, .on_return = on_nodes, .on_error = on_error});
}

void Disks::start_exports(Monitor& monitor, const hypervisor::RunFolder& folder) const {
  if (written().empty()) return;
  const Descriptor listener = folder.listen(kExportSocket);
  monitor.post({.name = "getfd", .arguments = {{"fdname", "exports"}}, .descriptor = listener.get()});
  monitor.post({.name = "nbd-server-start", .arguments = {{"addr", {{"type", "fd"}, {"data", {{"str", "exports"}}}}}}});
  for (const Disk& disk : disks_) {
    if (disk.is_written()) monitor.post(export_of(disk));
  }
}

std::vector<std::string> Disks::written() const {
  std::vector<std::string> devices;
  for (const Disk& disk : disks_) {
    if (disk.is_written()) devices.push_back(disk.device);
  }
  return devices;
}

// The new node is inactive until the next `cont`, so it needs none of the locks that the old one still has.
void Disks::replace(Monitor& monitor, Disk& disk, const Done& done) {
  Disk next = disk;
  name_nodes(next.options, fmt::format("reopened{}", ++replacements_));
  next.options["active"] = false;
  const auto remove = [&monitor, done](const std::string& node, const std::string& trouble) {
    const auto on_answer = [done, trouble](const auto& /*answer*/) { done(trouble); };
    monitor.post(
        {.name = "blockdev-del", .arguments = {{"node-name", node}}, .on_return = on_answer, .on_error = on_answer});
  };
  const auto on_attached = [&monitor, &disk, next, remove](const nlohmann::json&) {
    if (next.is_written()) monitor.post(export_of(next));
    remove(std::exchange(disk, next).node(), "a disk had to be opened again");
  };
  const auto on_opened = [&monitor, next, remove, on_attached](const nlohmann::json&) {
    monitor.post(
        {.name = "qom-set",
         .arguments = {{"path", "/machine/peripheral/" + next.device}, {"property", "drive"}, {"value", next.node()}},
         .on_return = on_attached,
         .on_error = std::bind_front(remove, next.node())});
  };
  // It keeps the old node in use. It is gone already if an earlier try has failed.
  monitor.post({.name = "block-export-del",
                .arguments = {{"id", disk.node()}, {"mode", "hard"}},
                .on_error = [](const std::string&) {}});
  monitor.post({.name = "blockdev-add", .arguments = next.options, .on_return = on_opened, .on_error = done});
}

}  // namespace baton::qemu
