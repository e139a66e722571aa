// Tells a controller whether this host could claim a VM on the shared storage now, and would find its images there.
#pragma once

#include "baton/cluster.pb.h"
#include "baton/vm.pb.h"
#include "storage/registry.h"

namespace baton::host {

class StorageProber {
 public:
  // Asks the VM's process, whose answer goes to on_inspected() or on_mark_raised(). False if there is none to ask.
  using Ask = std::function<bool(const VmName&, vm::Command)>;

  StorageProber(storage::Registry& registry, std::function<void(cluster::HostMessage)> send, Ask ask_process)
      : registry_(registry), send_(std::move(send)), ask_process_(std::move(ask_process)) {}

  // The answer rests on a read that began after the question came. It may not come, so the controller asks again.
  // `spec` is empty unless this host has the VM.
  void probe(const cluster::StorageProbe& question, const v1::VmSpec& spec);
  // Whether this host sees another's registration, which shows that the two have one storage.
  void look_for_run(const cluster::StorageProbe& question);
  void on_inspected(const VmName& vm, const vm::Event& event);
  // See storage/storage_mark.h.
  void raise_mark(const cluster::StorageProbe& question);
  void on_mark_raised(const VmName& vm, uint64_t mark);

 private:
  void check_boot(const cluster::StorageProbe& question, std::vector<std::string> images);
  void go_on(const cluster::StorageProbe& question, const std::string& error, std::vector<std::string> images);
  void answer(const cluster::StorageProbe& question, const std::string& error);

  storage::Registry& registry_;
  std::function<void(cluster::HostMessage)> send_;
  Ask ask_process_;
  // The VMs whose folders are being read, and the files of runs. Reads of a mount that hangs must not pile up.
  std::set<std::string> reading_;
  // By VM: the question that awaits its process, and how often it has come.
  std::map<std::string, std::pair<cluster::StorageProbe, int>> inspecting_;
  // By VM, the latest such question; and the latest answer of all.
  std::map<std::string, cluster::StorageProbe> raising_;
  cluster::StorageProbe raised_;
  // By host: the last of its runs that this host has failed to see.
  std::map<std::string, uint64_t> unseen_runs_;
  Lifetime lifetime_;
};

}  // namespace baton::host
