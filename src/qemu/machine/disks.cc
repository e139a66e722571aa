// QEMU refuses to list its nodes while one has no driver, and names that one.
#include "qemu/machine/disks.h"

#include <fmt/core.h>

#include "qemu/machine/images.h"

namespace baton::qemu {

Disks::Disks(std::span<const ImageFile> images) {
  for (const ImageFile& image : images) {
    if (!image.is_disk()) continue;
    nlohmann::json options = block_device(image);
    options["node-name"] = fmt::format("disk{}", disks_.size());
    disks_.push_back({fmt::format("virtio-disk{}", disks_.size()), std::move(options)});
  }
}

void Disks::open_flush_ports(Monitor& monitor, const hypervisor::RunFolder& folder) {
  constexpr const char* kSocket = "flush.sock";
  const auto is_writable = [](const Disk& disk) { return !disk.options.at("read-only").get<bool>(); };
  if (std::ranges::none_of(disks_, is_writable)) return;
  const Descriptor listener = folder.listen(kSocket);
  monitor.post({.name = "getfd", .arguments = {{"fdname", "flush"}}, .descriptor = listener.get()});
  // A port negotiates only when it is first used.
  monitor.post({.name = "nbd-server-start",
                .arguments = {{"addr", {{"type", "fd"}, {"data", {{"str", "flush"}}}}}, {"handshake-max-seconds", 0}}});
  for (Disk& disk : disks_) {
    if (!is_writable(disk)) continue;
    disk.flush_port = std::make_shared<FlushPort>(folder.connect(kSocket), disk.device);
    monitor.post({.name = "block-export-add",
                  .arguments = {{"type", "nbd"},
                                {"id", disk.device},
                                {"name", disk.device},
                                {"node-name", disk.node()},
                                {"allow-inactive", true}}});
  }
  std::filesystem::remove(folder.path() / kSocket);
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
      if (why.ends_with(" " + disk.node() + " is ejected")) return replace(monitor, disk, done);
    }
    done(why);
  };
  monitor.post({.name = "query-status", .on_return = on_status});
  monitor.post(
      {.name = "query-named-block-nodes", .arguments = {{"flat", true}}, .on_return = on_nodes, .on_error = on_error});
}

void Disks::count_requests(Monitor& monitor) {
  const auto on_return = [this](const nlohmann::json& devices) {
    for (const nlohmann::json& device : devices) {
      const auto disk = std::ranges::find(disks_, device.value("node-name", ""), &Disk::node);
      if (disk == disks_.end()) continue;
      const uint64_t writes = device.at("stats").at("wr_operations");
      if (std::exchange(disk->writes, writes) != writes) disk->written_at = Time::clock::now();
    }
  };
  if (!disks_.empty()) monitor.post({.name = "query-blockstats", .on_return = on_return});
}

std::vector<bool> Disks::may_need_flush(Time now) const {
  // A guest that has written so lately may well do so again before its pause.
  const Time lately = now - 10s;
  std::vector<bool> needs(disks_.size());
  std::transform(disks_.begin(), disks_.end(), needs.begin(),
                 [lately](const Disk& disk) { return disk.written_at > lately; });
  return needs;
}

// The new node is inactive until the next `cont`, so it needs none of the locks that the old one still has.
void Disks::replace(Monitor& monitor, Disk& disk, const Done& done) {
  Disk next = disk;
  next.options["node-name"] = fmt::format("reopened{}", ++replacements_);
  next.options["active"] = false;
  const auto remove = [&monitor, done](const std::string& node, const std::string& trouble) {
    const auto on_answer = [done, trouble](const auto& /*answer*/) { done(trouble); };
    monitor.post(
        {.name = "blockdev-del", .arguments = {{"node-name", node}}, .on_return = on_answer, .on_error = on_answer});
  };
  const auto on_attached = [&disk, next, remove](const nlohmann::json&) {
    remove(std::exchange(disk, next).node(), "a disk had to be opened again");
  };
  const auto on_opened = [&monitor, next, remove, on_attached](const nlohmann::json&) {
    monitor.post(
        {.name = "qom-set",
         .arguments = {{"path", "/machine/peripheral/" + next.device}, {"property", "drive"}, {"value", next.node()}},
         .on_return = on_attached,
         .on_error = std::bind_front(remove, next.node())});
  };
  // An export would keep the old node from being removed. The disk has no flush port from now on.
  monitor.post({.name = "block-export-del",
                .arguments = {{"id", disk.device}, {"mode", "hard"}},
                .on_error = [](const std::string&) {}});
  monitor.post({.name = "blockdev-add", .arguments = next.options, .on_return = on_opened, .on_error = done});
}

}  // namespace baton::qemu
