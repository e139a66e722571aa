// QEMU's block nodes for a guest's disks, which a handover deactivates and `cont` activates again.
//
// If a qcow2 image cannot be read as its node is activated, QEMU drops the node's driver for good. The next `cont`
// succeeds all the same, and every request to that disk then fails. So such a node is replaced before the guest runs.
#pragma once

#include <span>

#include "hypervisor/ipc/run_folder.h"
#include "qemu/disk/sync_relay.h"
#include "qemu/images/image_file.h"
#include "qemu/machine/monitor.h"

namespace baton::qemu {

class Disks {
 public:
  // With why the guest must not run yet; or with nothing.
  using Done = std::function<void(const std::string& trouble)>;
  enum class Kind {
    // The guest can turn its write cache off and on (see cache_mode.h).
    kVirtio,
    // Under UEFI it cannot, since the firmware uses a disk without the I/O ports by which that mode is restored.
    kVirtioWithFixedCache,
    kScsi,
    // UEFI's variables.
    kFlash,
  };
  struct Disk {
    // The id of its device, and QEMU's BlockdevOptions for its present node.
    std::string device;
    nlohmann::json options;
    // As the spec names it.
    std::string image;
    SyncRelay::FileId file;
    Kind kind;
    v1::QemuDisk settings;

    std::string node() const { return options.at("node-name"); }
    bool is_written() const { return !options.at("read-only"); }
  };

  Disks(std::span<const ImageFile> images, const v1::QemuSettings& settings);

  const std::vector<Disk>& all() const { return disks_; }
  // An activation may have failed. After a migration that is called off QEMU tries one by itself, and reports nothing.
  void suspect() { suspected_ = !disks_.empty(); }
  bool suspected() const { return suspected_; }
  // Ends the suspicion if every node has its driver. Otherwise it tries to replace one, and must be called again.
  void check(Monitor& monitor, const Done& done);

  // The ids of the devices that the guest may write.
  std::vector<std::string> written() const;
  // Has QEMU's NBD server offer those to a Flusher, read-only. Call it before the guest runs, since QEMU waits for all
  // requests in flight to do that.
  void start_exports(Monitor& monitor, const hypervisor::RunFolder& folder) const;

 private:
  void replace(Monitor& monitor, Disk& disk, const Done& done);

  std::vector<Disk> disks_;
  bool suspected_ = false;
  // As of the latest check: the migration's thread may yet deactivate or activate the nodes.
  bool migration_is_ending_ = false;
  uint64_t replacements_ = 0;
};

}  // namespace baton::qemu
