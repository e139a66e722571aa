// A VM process's side of leaving its host: precopy, the pause and its watchdog, and giving up the right to resume.
#pragma once

#include <list>
#include <optional>
#include <string>

#include "hypervisor/handover/outbox.h"

namespace baton::handover {

class Source {
 public:
  enum class Phase { kIdle, kPrecopy, kPaused, kStopCopy, kGivenUp };

  // The guest has just begun to run, in the way that `standing` says. It keeps that up to date.
  Source(Backend& backend, Outbox& outbox, vm::Standing& standing);

  Phase phase() const { return phase_; }
  bool tracking() const { return phase_ != Phase::kIdle; }
  bool pause_can_be_undone() const { return phase_ == Phase::kPaused || phase_ == Phase::kStopCopy; }
  bool given_up() const { return phase_ == Phase::kGivenUp; }
  // Otherwise no attempt would hear of it, or more work for the devices could keep a command waiting for ever.
  bool devices_may_regrow() const { return phase_ == Phase::kPrecopy && !continuation_; }
  // 0 between attempts.
  uint64_t open_attempt() const { return tracking() ? attempt_ : 0; }
  uint64_t newest_attempt() const { return std::max(attempt_, renounced_); }
  uint32_t throttle_percent() const { return throttle_percent_; }
  Time paused_at() const { return paused_at_; }

  // See Handover.
  void on_command(const vm::Command& command);
  void on_agent_lost();
  void on_new_agent();
  void on_time();
  Time next_wake() const;
  void report_devices();

 private:
  // The rest of a command, to be carried out once the backend has done all that it was asked.
  using Continuation = void (Source::*)();

  Time now() const { return backend_.now(); }
  bool backend_is_idle() const { return !backend_.starting() && !sender_.busy(); }
  void carry_out(const vm::Command& command);
  void make_progress();
  void take_step();
  void check_devices();
  void check_backend();
  void fail_attempt(std::string trouble);
  void abandon_attempt();

  void on_begin_precopy(uint64_t attempt, const vm::BeginPrecopy& begin);
  void start_streams();
  void tell_precopying();
  void query_devices();
  void tell_statuses();
  void on_throttle(uint32_t percent, Time until = kNever);
  void on_provoke(const vm::Provoke& provoke);
  void tell_provoked();
  void on_pause(const vm::Pause& pause);
  void stop_guest();
  void tell_paused();
  void on_stop_copy();
  void check_saved();
  void on_give_up(const vm::GiveUp& give_up);
  void on_renounce(uint64_t attempt);
  void on_reinstate();
  void on_suspend(bool suspend);
  void finish_suspending();
  void refuse_attempt(uint64_t attempt);

  void check_watchdog();
  void resume();
  void end_attempt();
  void enter(Phase phase);
  void count_loss();
  void tell(vm::Event event);
  void tell_gave_up();

  const Backend& backend_;
  Sender& sender_;
  Outbox& outbox_;
  vm::Standing& standing_;

  Phase phase_ = Phase::kIdle;
  // The present attempt, or the last.
  uint64_t attempt_ = 0;
  // It will never give up to this attempt or an earlier one.
  uint64_t renounced_;

  // The command that waits for the backend, if any, and those of the attempt that came after it.
  Continuation continuation_ = nullptr;
  std::list<vm::Command> queued_;
  // The hung devices that the agent has been told of.
  std::vector<uint32_t> reported_hung_;

  uint32_t throttle_percent_ = 0;
  Time throttle_ends_ = kNever;

  // What a migration has cost the guest survives a retry and the agent.
  std::string migration_;
  Duration guest_lost_{};
  Time loss_counted_to_;
  // From a pause until the guest is known to run again.
  bool guest_stopped_ = false;

  // Of a pause.
  vm::Pause pause_;
  Time deadline_;
  Time paused_at_;
  Time budget_ends_;
  Time watchdog_;
  std::optional<peer::Seal> seal_;
};

}  // namespace baton::handover
