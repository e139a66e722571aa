// Tells a controller whether this host could claim a VM on the shared storage now, and would find its images there.
#pragma once

#include "baton/cluster.pb.h"
#include "storage/registry.h"

namespace baton::host {

class StorageProber {
 public:
  StorageProber(storage::Registry& registry, std::function<void(cluster::HostMessage)> send)
      : registry_(registry), send_(std::move(send)) {}

  // The answer rests on a read that began after the question came. It may not come, so the controller asks again.
  // `spec` is empty unless this host has the VM.
  void probe(const cluster::StorageProbe& question, const v1::VmSpec& spec);

 private:
  void go_on(const cluster::StorageProbe& question, const std::string& error, std::vector<std::string> images);
  void answer(const cluster::StorageProbe& question, const std::string& error);

  storage::Registry& registry_;
  std::function<void(cluster::HostMessage)> send_;
  // The VMs whose folders are being read. Reads of a mount that hangs must not pile up.
  std::set<std::string> reading_;
  Lifetime lifetime_;
};

}  // namespace baton::host
