// One QEMU: whether its guest runs, and how far its migration has got.
#pragma once

#include "base/history.h"
#include "hypervisor/ipc/poller.h"
#include "qemu/launch.h"
#include "qemu/monitor.h"

namespace baton::qemu {

class Machine {
 public:
  Machine(const hypervisor::VmArguments& arguments, v1::VmSpec spec, bool incoming);

  const v1::VmSpec& spec() const { return spec_; }
  Monitor& monitor() { return monitor_; }

  void watch(hypervisor::Poller& poller) const;
  void on_wake(const hypervisor::Poller& poller);

  // QEMU refuses to run a guest while a migration is ending, so it is asked until it does.
  void run();
  void stop();
  bool should_run() const { return should_run_; }
  // It is known to run, with no command on its way that would stop it. QEMU says RESUME a moment before its
  // migration sees the guest as running, so `cont` must have been answered too.
  bool running() const { return running_ && !stopping_ && !continuing_; }

  // `command` is migrate or migrate-incoming, and QEMU gets a copy of the socket for it.
  void migrate(const std::string& command, const Descriptor& socket);
  // QEMU's MigrationStatus, since then.
  const std::string& migration() const { return migration_; }
  // Whether one of its threads is blocked in writing to a socket, as only the migration's ever is. Also true if the
  // kernel will not say.
  bool is_parked() const;

  void record(std::string_view event) const;

 private:
  void on_event(const std::string& name, const nlohmann::json& data);
  void keep_running();

  const hypervisor::VmArguments& arguments_;
  const v1::VmSpec spec_;
  const History history_;
  Launched process_;
  Monitor monitor_;

  bool should_run_ = false;
  bool running_ = false;
  // That command is unanswered.
  bool stopping_ = false;
  bool continuing_ = false;
  Time continue_at_ = Time::min();
  std::string migration_;
};

}  // namespace baton::qemu
