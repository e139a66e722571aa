// Tells a controller whether this host could claim a VM on the shared storage now, and would find its images there.
#pragma once

#include "baton/cluster.pb.h"
#include "baton/vm.pb.h"
#include "storage/registry.h"

namespace baton::host {

class StorageProber {
 public:
  // Asks the VM's process, whose answer goes to on_inspected(). Returns false if there is none to ask.
  using Inspect = std::function<bool(const VmName&)>;

  StorageProber(storage::Registry& registry, std::function<void(cluster::HostMessage)> send, Inspect inspect_process)
      : registry_(registry), send_(std::move(send)), inspect_process_(std::move(inspect_process)) {}

  // The answer rests on a read that began after the question came. It may not come, so the controller asks again.
  // `spec` is empty unless this host has the VM.
  void probe(const cluster::StorageProbe& question, const v1::VmSpec& spec);
  // Whether this host sees another's registration, which shows that the two have one storage.
  void look_for_run(const cluster::StorageProbe& question);
  void on_inspected(const VmName& vm, const vm::Event& event);

 private:
  void go_on(const cluster::StorageProbe& question, const std::string& error, std::vector<std::string> images);
  void answer(const cluster::StorageProbe& question, const std::string& error);

  storage::Registry& registry_;
  std::function<void(cluster::HostMessage)> send_;
  Inspect inspect_process_;
  // The VMs whose folders are being read, and the files of runs. Reads of a mount that hangs must not pile up.
  std::set<std::string> reading_;
  // By VM: the question that awaits its process, and how often it has come.
  std::map<std::string, std::pair<cluster::StorageProbe, int>> inspecting_;
  Lifetime lifetime_;
};

}  // namespace baton::host
