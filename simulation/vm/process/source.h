// A VM process's side of leaving its host: precopy, the pause and its watchdog, and giving up the right to resume.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "simulation/vm/process/agent_link.h"
#include "simulation/vm/process/machine.h"
#include "simulation/vm/state/schedule.h"

namespace baton::sim {

// Every process that has run its VM has one.
class Source {
 public:
  // The machine has just begun to run, in the way that `standing` says.
  Source(Machine& machine, AgentLink& agent, vm::Standing standing);

  const vm::Standing& standing() const { return standing_; }
  Time paused_at() const { return paused_at_; }
  uint64_t newest_attempt() const { return std::max(attempt_, renounced_); }
  bool given_up() const { return phase_ == Phase::kGivenUp; }
  bool pause_can_be_undone() const { return phase_ == Phase::kPaused || phase_ == Phase::kStopCopy; }
  bool tracking() const { return phase_ != Phase::kIdle; }
  // 0 between attempts.
  uint64_t open_attempt() const { return tracking() ? attempt_ : 0; }

  void on_command(const vm::Command& command);
  void on_agent_lost();
  void on_new_agent();
  // Call it after each wake.
  void on_time();
  Time next_wake() const;
  // Passes on what the devices have reported.
  void report_devices();

 private:
  enum class Phase { kIdle, kPrecopy, kPaused, kStopCopy, kGivenUp };

  // Its timers, and what it has cost the guest, survive a retry and the agent.
  struct Migration {
    std::string name;
    Schedule schedule;
    Time began;
    Duration began_for_guest;
    Duration guest_lost{};
  };

  // The rest of a command, to be carried out once the devices have answered all that they were asked.
  using Continuation = void (Source::*)();

  void carry_out(const vm::Command& command);
  void make_progress();
  void check_devices();

  void on_begin_precopy(uint64_t attempt, const vm::BeginPrecopy& begin);
  void start_streams();
  void tell_precopying();
  void on_read(const vm::Read& read);
  void query_devices();
  void tell_statuses();
  void on_throttle(uint32_t percent, Time until = kNever);
  void on_provoke(const vm::Provoke& provoke);
  void tell_provoked();
  void on_pause(const vm::Pause& pause);
  void stop_machine();
  void tell_paused();
  void on_stop_copy();
  void on_give_up(const vm::GiveUp& give_up);
  void on_renounce(uint64_t attempt);
  void on_reinstate();

  void check_watchdog();
  void resume();
  void undo_pause(wire::Mode mode);
  void end_attempt();
  void release_windows();
  Elapsed elapsed() const;
  Schedule::IsChanging is_changing() const;
  void record_throttling();
  void tell(vm::Event event);
  void tell_gave_up();

  Machine& machine_;
  AgentLink& agent_;
  vm::Standing standing_;

  Phase phase_ = Phase::kIdle;
  // The present attempt, or the last.
  uint64_t attempt_ = 0;
  // It will never give up to this attempt or an earlier one.
  uint64_t renounced_;
  vm::BeginPrecopy begin_;
  std::optional<Migration> migration_;

  // The command that waits for the devices, if any, and those of the attempt that came after it.
  Continuation continuation_ = nullptr;
  std::deque<vm::Command> queued_;
  // The hung devices that the agent has been told of.
  std::vector<uint32_t> reported_hung_;

  Time throttle_ends_ = kNever;

  // Of a pause.
  vm::Pause pause_;
  Time deadline_;
  Time paused_at_;
  Time budget_ends_;
  Time watchdog_;
  peer::Seal seal_;

  Time release_windows_at_;
};

}  // namespace baton::sim
