// The Hypervisor of a real host: each VM is a process, reached over a Unix socket and shared memory.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/thread_pool.hpp>
#include <filesystem>
#include <map>
#include <memory>
#include <unordered_map>

#include "hypervisor/client/process_locks.h"
#include "hypervisor/client/reservations.h"
#include "hypervisor/hypervisor.h"
#include "hypervisor/shared_state.h"

namespace baton::hypervisor {

struct Workers;
class VmProcess;

struct ProcessOptions {
  // Each backend's program, such as baton-vm.
  std::map<std::string, std::filesystem::path> programs;
  HostName host;
  // Locks and sockets, in a folder for each VM.
  std::filesystem::path run_dir;
  // Checkpoints.
  std::filesystem::path data_dir;
  // Empty records nothing.
  std::filesystem::path history;
  // More flags for a backend's program.
  std::map<std::string, std::vector<std::string>> flags;
};

// Use it only on the thread that runs `io`, which it never blocks. The VMs' processes outlive it.
class ProcessHypervisor final : public Hypervisor {
 public:
  // Makes the folders. Throws std::system_error if it cannot.
  ProcessHypervisor(boost::asio::io_context& io, ProcessOptions options);
  ~ProcessHypervisor() override;

  std::vector<VmName> adopt(Listener& listener) override;
  void launch(const VmName& vm, const std::string& backend) override;
  void send(const VmName& vm, vm::Command command) override;
  void kill(const VmName& vm) override;
  void write_note(const VmName& vm, const std::string& name, const std::string& bytes) override;
  std::string read_note(const VmName& vm, const std::string& name) const override;
  void forget(const VmName& vm) override;
  std::vector<VmName> checkpoints() const override;
  DirtyLog& dirty_log(const VmName& vm) override;

  // Not null from `precopying` or `receiving` until that attempt is over. Any thread may drop the last reference.
  std::shared_ptr<SharedState> shared_state(const VmName& vm);

  ProcessLocks& locks() { return locks_; }
  // Those that were adopted or launched, and have not exited.
  std::vector<VmName> vms() const;
  // Whether each of those is known to be in this agent's ProcessLocks::scope.
  bool vms_are_in_scope() const;

 private:
  std::shared_ptr<VmProcess> track(const VmName& vm);
  void on_event(const VmName& vm, const vm::Event& event);

  boost::asio::io_context& io_;
  const ProcessOptions options_;
  ProcessLocks locks_;
  std::shared_ptr<Workers> workers_;
  // It deletes checkpoints from the data disk, which may hang. Nothing waits for it.
  std::unique_ptr<boost::asio::thread_pool> disk_worker_ = std::make_unique<boost::asio::thread_pool>(1);
  Listener* listener_ = nullptr;
  std::unordered_map<VmName, std::shared_ptr<VmProcess>> processes_;
  Reservations reservations_;
};

}  // namespace baton::hypervisor
