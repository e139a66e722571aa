// The process of one byte-free VM: it carries out the commands of proto/baton/vm.proto.
// While the VM is idle it holds no more than its spec, and has no timer.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "hypervisor/peer_messages.h"
#include "simulation/model/incoming.h"
#include "simulation/model/outgoing.h"
#include "simulation/model/schedule.h"

namespace baton::model {

class Process : public std::enable_shared_from_this<Process> {
 public:
  // The machine that it runs on.
  class Host {
   public:
    virtual ~Host() = default;
    virtual const Environment& environment() const = 0;
    virtual void tell_agent(const VmName& vm, vm::Event event) = 0;
    virtual void kill(const VmName& vm) = 0;
    virtual bool has_checkpoint(const VmName& vm) const = 0;
    virtual void keep_checkpoint(const VmName& vm) = 0;
  };

  enum class State { kEmpty, kIncoming, kRunning, kPaused, kStopped, kGivenUp, kDead };

  Process(Host& host, VmName name) : host_(host), name_(std::move(name)) {}

  void on_command(const vm::Command& command);
  void on_agent_lost();
  void on_agent_found();
  // One of its devices, if it has any, stops answering; and answers again. Hangs add up.
  void hang_device(uint64_t which);
  void wake_device();
  // It does nothing more, though its memory can still be read.
  void die();

  // A client's write. Returns false, having done nothing, unless the VM runs here.
  bool write(uint64_t value);
  Payload payload(const peer::Chunk& chunk) const;
  void land(const peer::Chunk& chunk, const Payload& payload);
  hypervisor::DirtyLog& dirty_log();

  uint64_t inputs() const { return machine_ ? machine_->snapshot().sequence : 0; }
  uint64_t vm_id() const { return identity_.vm_id(); }
  State state() const { return state_; }
  // The attempt that it is sending or receiving, or has given up to; otherwise 0.
  AttemptNumber attempt() const { return attempt_; }
  uint32_t throttle_percent() const { return throttle_percent_; }
  // Once it has run.
  Snapshot snapshot() const { return machine_->snapshot(); }

 private:
  bool waits_for_device(const vm::Command& command) const;
  void await_device();
  void on_device_hung();
  void carry_out(const vm::Command& command);
  void on_attempt_command(const vm::Command& command);
  void on_start(const vm::Start& start);
  void on_appended(const journal::Appended& appended);
  void on_describe();
  void on_checkpoint(Bytes allowed);

  void on_begin_precopy(AttemptNumber attempt, const vm::BeginPrecopy& begin);
  void on_read(const vm::Read& read);
  void on_throttle(uint32_t percent, Time until = kNever);
  void on_pause(const vm::Pause& pause);
  void on_stop_copy();
  void on_give_up(const vm::GiveUp& give_up);
  void on_renounce(AttemptNumber attempt);
  void on_reinstate();
  void on_provoke(const vm::Provoke& provoke);
  void count_loss();
  void undo_pause();
  void end_attempt();
  void regrow_on_time();
  void apply(const std::vector<Firing>& firings);
  void apply_and_tell(const std::vector<Firing>& firings);
  void add_status(uint32_t device, vm::Devices& to);
  void add_all_statuses(vm::Devices& to);

  void on_receive(AttemptNumber attempt, const vm::Receive& receive);
  void on_load(const vm::Load& load);
  void on_catch_up();
  void on_ping();
  void on_verify(const peer::Finish& finish);
  void on_run(const peer::Seal& grant);
  void offer(uint32_t device, uint64_t offset);
  void load();
  void verify();

  bool build(const v1::VmSpec& spec, uint64_t epoch);
  void run(const char* from);
  void after_input();
  void append();
  void wake_at(Time time);
  void on_wake();
  void fail(const std::string& why, bool corrupt = false);
  void misuse(std::string_view what) const { observer().on_misuse(name_, what); }
  vm::Event event() const;
  vm::Standing standing() const;
  peer::Seal seal() const;
  void occupy_devices(Duration time);
  void tell(vm::Event event);
  void tell_held_events();
  void tell_running(AttemptNumber attempt);
  Time now() const { return host_.environment().scheduler.now(); }
  Time time_after(uint64_t us_or_zero) const { return us_or_zero == 0 ? kNever : now() + from_us(us_or_zero); }
  Observer& observer() const { return host_.environment().observer; }
  const Options& options() const { return host_.environment().options; }

  Host& host_;
  VmName name_;
  State state_ = State::kEmpty;
  uint32_t throttle_percent_ = 0;
  std::optional<Machine> machine_;
  uint64_t epoch_ = 0;
  vm::Identity identity_;
  const char* from_ = "";
  AttemptNumber attempt_;
  AttemptNumber arrived_by_;
  std::optional<journal::Entry> arrival_;
  AttemptNumber renounced_;
  Bytes checkpoint_written_;
  // Set while an append is outstanding.
  Time repeat_append_at_ = kNever;
  // The watchdog resumes a paused VM by this time.
  Time resume_by_ = kNever;
  Time budget_ends_{};
  Time throttle_ends_ = kNever;
  // In the migration that `schedule_` belongs to.
  Duration guest_lost_{};
  Time loss_counted_to_{};
  Time wake_at_ = kNever;
  // The device that does not answer, the commands that wait for it, and when it will be called hung.
  int hangs_ = 0;
  uint32_t silent_device_ = 0;
  std::vector<vm::Command> queued_;
  Time hung_at_ = kNever;
  // The agent hears nothing until the devices have finished stopping or resuming.
  Time devices_ready_at_ = Time::min();
  std::vector<vm::Event> held_events_;
  std::unique_ptr<Schedule> schedule_;
  // It outlasts its attempt, since the agent may still look at the dirty log.
  std::unique_ptr<Outgoing> outgoing_;
  std::unique_ptr<Incoming> incoming_;
};

}  // namespace baton::model
