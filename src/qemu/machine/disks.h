// QEMU's block nodes for a guest's disks, which a handover deactivates and `cont` activates again.
//
// If a qcow2 image cannot be read as its node is activated, QEMU drops the node's driver for good. The next `cont`
// succeeds all the same, and every request to that disk then fails. So such a node is replaced before the guest runs.
#pragma once

#include <span>

#include "hypervisor/ipc/run_folder.h"
#include "qemu/machine/image_file.h"
#include "qemu/machine/monitor.h"
#include "qemu/process/flush_port.h"

namespace baton::qemu {

class Disks {
 public:
  // With why the guest must not run yet; or with nothing.
  using Done = std::function<void(const std::string& trouble)>;
  struct Disk {
    // The id of its virtio device, and QEMU's BlockdevOptions for its present node.
    std::string device;
    nlohmann::json options;
    // Null unless the guest may write it.
    std::shared_ptr<FlushPort> flush_port;
    // The guest's writes as last counted, and when a count last found more.
    uint64_t writes = 0;
    Time written_at = Time::min();

    std::string node() const { return options.at("node-name"); }
  };

  explicit Disks(std::span<const ImageFile> images);

  // Call it as QEMU starts: adding an export would hold up a guest whose storage is slow. Throws std::system_error.
  void open_flush_ports(Monitor& monitor, const hypervisor::RunFolder& folder);

  const std::vector<Disk>& all() const { return disks_; }
  // An activation may have failed. After a migration that is called off QEMU tries one by itself, and reports nothing.
  void suspect() { suspected_ = !disks_.empty(); }
  bool suspected() const { return suspected_; }
  // Ends the suspicion if every node has its driver. Otherwise it tries to replace one, and must be called again.
  void check(Monitor& monitor, const Done& done);

  // Call this often.
  void count_requests(Monitor& monitor);
  // For each disk: whether it may need another, however lately it was flushed.
  std::vector<bool> may_need_flush(Time now) const;

 private:
  void replace(Monitor& monitor, Disk& disk, const Done& done);

  std::vector<Disk> disks_;
  bool suspected_ = false;
  // As of the latest check: the migration's thread may yet deactivate or activate the nodes.
  bool migration_is_ending_ = false;
  uint64_t replacements_ = 0;
};

}  // namespace baton::qemu
