// One QEMU and what is attached to it: whether its guest runs, and how far its migration has got.
#pragma once

#include "baton/v1/spec.pb.h"
#include "hypervisor/ipc/poller.h"
#include "hypervisor/ipc/vm_arguments.h"
#include "qemu/console/console.h"
#include "qemu/disk/flusher.h"
#include "qemu/disk/sync_relay.h"
#include "qemu/hardware/clock_setter.h"
#include "qemu/machine/disks.h"
#include "qemu/machine/halt_watch.h"
#include "qemu/machine/heard_errors.h"
#include "qemu/machine/images.h"
#include "qemu/machine/monitor.h"
#include "qemu/machine/run_history.h"
#include "qemu/network/nic.h"
#include "qemu/pages/huge_pages.h"
#include "qemu/process/launch.h"
#include "qemu/process/throttle.h"
#include "qemu/shim/shim_link.h"
#include "qemu/vfio/live/bank.h"
#include "qemu/vfio/live/loan.h"

namespace baton::qemu {

// QEMU has exited because its guest switched itself off.
struct PoweredOff : std::exception {};
// QEMU will not run a guest that has arrived, and is no longer asked to.
struct NeverRan : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Throws if the spec is wrong, or asks for what this host does not offer.
void check_spec(const v1::VmSpec& spec, const hypervisor::VmArguments& arguments);

class Machine {
 public:
  // The spec must have passed check_spec(). Throws, and says why, if it cannot be run. `device_port` may be -1.
  Machine(const hypervisor::VmArguments& arguments, v1::VmSpec spec, uint64_t epoch, int device_port, bool incoming);

  const v1::VmSpec& spec() const { return spec_; }
  const char* accelerator() const { return arguments_.features.contains(kKvm) ? kKvm : kEmulation; }
  const std::shared_ptr<const hypervisor::MemoryFile>& memory() const { return memory_; }
  // Its descriptor with compare_memory, and otherwise -1.
  int memory_to_compare() const { return spec_.qemu().compare_memory() ? memory_->fd() : -1; }
  ShimLink& shim() { return shim_; }
  const Images& images() const { return images_; }
  const Disks& disks() const { return disks_; }
  const SyncRelay& syncs() const { return syncs_; }
  Flusher& flusher() { return flusher_; }
  Console& console() { return console_; }
  HaltWatch& halts() { return halts_; }
  Monitor& monitor() { return monitor_; }
  Throttle& throttle() { return throttle_; }
  // Its VFIO devices, which run whenever its vCPUs do. It has none of them if they cannot move, for that reason.
  vfio::Bank& bank() { return bank_; }
  const std::string& vfio_refusal() const { return loan_.refusal(); }
  std::vector<Nic>& nics() { return nics_; }
  // What the guest needs of its next host. And on a destination: throws unless this host has what the source said.
  Levels levels_needed() const { return levels_needed_by(spec_, levels(), arrival_); }
  void require_levels(Levels needed);
  // Why the guest has no network on some NIC. Empty if it has.
  std::string network_trouble() const;
  RunHistory& history() { return history_; }

  void watch(hypervisor::Poller& poller) const;
  // Throws once QEMU has exited.
  void on_wake(const hypervisor::Poller& poller);

  // QEMU refuses to run a guest while a migration is ending, so it is asked until it does.
  void resume() { run("resume"); }
  // The same for its first run here, of which the network must be told. `from` is vm.Standing.from.
  void start(const std::string& from);
  // From now on, a lasting refusal to run the guest for the first time throws NeverRan.
  void stop_insisting() { insists_ = false; }
  void stop();
  // Another host may tell the network that it has the guest. So this one does if the guest runs here again.
  void on_may_run_elsewhere() { owes_announcement_ = true; }
  bool has_run() const { return has_run_; }
  bool has_corrupt_disk() const { return has_corrupt_disk_; }
  bool should_run() const { return should_run_; }
  // It is known to run, with no command on its way that would stop it. QEMU says RESUME a moment before its
  // migration sees the guest as running, so `cont` must have been answered too.
  bool running() const { return running_ && !stopping_ && !continuing_; }
  // It has owed an answer for kLongestSilenceOfQemu. That ends an attempt, but never the guest.
  bool hangs() const { return Time::clock::now() >= hangs_at(); }
  void keep_pressing_power_button(bool on) { press_power_button_at_ = on ? Time::clock::now() : kNever; }

  // Throws std::system_error if QEMU would lack threads for a migration.
  static void require_threads_to_migrate();
  // `command` is migrate or migrate-incoming, and QEMU gets a copy of the socket for it.
  void migrate(const std::string& command, const Descriptor& socket);
  // Begins a migration in which QEMU only names the pages of the guest's memory, on the sockets that shim() offers.
  void migrate_naming_pages();
  // QEMU reads all of the guest's memory from now until its migration has ended.
  void on_memory_in_stream() { zeros_.set_reading(shim_.is_loaded()); }
  bool is_stopping() const { return stopping_; }
  // Lets a migration that is at pre-switchover deactivate the disks and go on.
  void continue_migration();
  // QEMU's MigrationStatus, since then.
  const std::string& migration() const { return migration_; }
  bool has_migration_ended() const {
    return migration_ == "completed" || migration_ == "cancelled" || migration_ == "failed";
  }
  // QEMU reports a failure before its migration's thread has ended, and would begin the next beside that. Until this is
  // true, each call asks it again.
  bool has_cleaned_up();
  // How often it has read the dirty log since then, and when it last did. Each time begins a pass over the memory.
  uint64_t passes() const { return passes_; }
  Time pass_began() const { return pass_began_; }
  // Whether one of its threads is blocked in writing to a socket, as only the migration's ever is. Also true if the
  // kernel will not say.
  bool is_parked() const;
  std::string last_error() const { return process_.last_error(); }

  // Real-time priority for the threads that a pause waits for, which are not the vCPUs.
  void hurry(bool in_pause);

 private:
  CommandLine command_line(int device_port, bool incoming) const;
  Time hangs_at() const;
  void prepare_migration(bool names_pages);
  void on_migration_refused(const std::string& why);
  void run(const std::string& from);
  void on_event(const std::string& name, const nlohmann::json& data);
  bool may_wait_for_nics() const;
  Levels levels() const;
  bool needs_cont() const;
  void keep_running();
  void adopt_devices(bool incoming);
  void start_devices();
  void on_cont_refused(const std::string& why);
  void read_errors();
  void read_monitor();
  void set_links(bool up);
  void press_power_button();
  void announce_again();
  void have_guest_announce();

  const hypervisor::VmArguments& arguments_;
  const v1::VmSpec spec_;
  RunHistory history_;
  Console console_;
  std::vector<Nic> nics_;
  Arrival arrival_;
  std::shared_ptr<const hypervisor::MemoryFile> memory_;
  ShimLink shim_;
  Images images_;
  Disks disks_;
  // Only if the spec has a channel for the guest's agent.
  std::optional<ClockSetter> clock_;
  vfio::Assignment vfio_;
  vfio::Loan loan_{spec_, vfio_};
  vfio::Bank bank_;
  Process process_;
  ZeroReclaimer zeros_{*memory_, process_.pid(), shim_.reclaim_socket()};
  HugePages huge_pages_{*memory_, zeros_};
  Monitor monitor_;
  SyncRelay syncs_;
  HeardErrors heard_errors_{disks_, monitor_, syncs_};
  Flusher flusher_;
  HaltWatch halts_{disks_};
  Throttle throttle_;

  bool should_run_ = false;
  bool running_ = false;
  bool has_run_ = false;
  bool insists_ = true;
  // Once they have run with its state, a guest that has arrived can no longer be said never to have run.
  bool has_started_devices_ = false;
  // That command is unanswered.
  bool stopping_ = false;
  bool continuing_ = false;
  Time continue_at_ = Time::min();
  // Since when QEMU has refused to run the guest.
  Time refusing_since_ = kNever;
  Time press_power_button_at_ = kNever;
  Time guest_announces_at_ = kNever;
  bool owes_announcement_ = false;
  bool powered_off_ = false;
  bool has_corrupt_disk_ = false;
  bool owes_cleanup_ = false;
  bool hurried_ = false;
  // The line that QEMU is writing to its standard error.
  std::string error_line_;

  std::string migration_;
  uint64_t passes_ = 0;
  Time pass_began_{};
};

}  // namespace baton::qemu
