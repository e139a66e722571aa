// The source's part in one attempt. proto/baton/peer.proto has the sequence; Custody deals with the store.
//
//   offering -> starting -> precopy -> pausing -> checking -> stopping -> finishing -> giving up -> granted
//                              ^                     |                                     |
//                              +------ resuming <----+                          the point of no return
//
// In precopy, an attempt outlives its link if both hosts can resume it. See interruption.h.
// Up to giving up, the source may end the attempt at any time, and does at its deadline: renouncing -> over.
#pragma once

#include <optional>

#include "baton/claims.pb.h"
#include "migration/convergence/convergence.h"
#include "migration/host_facts.h"
#include "migration/interruption.h"
#include "migration/protocol/readiness.h"

namespace baton::migration {

class Source {
 public:
  // `queue_left_at` is when the migration left the queue, on this host's clock.
  Source(const HostFacts& host, const cluster::VmRecord& record, Time queue_left_at);

  void on_link_up(uint32_t version);
  // Its link is down or has gone silent; or, while it is `interrupted`, dialling the destination has failed.
  void on_link_down(Time now, const std::string& why, LinkFailure failure, Actions& actions);
  // While it is `interrupted`, it has been given a link that it has never used.
  void on_new_link(Actions& actions);
  void on_frame(Time now, const peer::Frame& frame, Actions& actions);
  void on_vm_event(Time now, const vm::Event& event, Actions& actions);
  // The record, while it holds this attempt; and once it no longer does.
  void on_record(const cluster::Attempt& attempt, bool pause_held, Actions& actions);
  void on_record_closed(Time now, Actions& actions);
  // The number of the VM's newest claim if that names both ends, without which it does not pause; and any obstacle.
  void on_claim(std::optional<uint64_t> shared, const std::string& obstacle);
  // What a pause would wait for the storage as this host gives up its locks.
  void set_lock_time(Duration time) { lock_time_ = time; }
  // It has given up, and the record says that the VM stays here.
  void on_refused(Time now);
  // After either, it is not used again, and has sent no grant unless it is `granted`.
  void on_process_lost(Actions& actions);
  void on_process_hung(Actions& actions);
  // The channel to the VM's process closed, and this is what the process said on the new one.
  void on_redialled(Time now, const vm::Standing& standing, Actions& actions);
  // Call after any of the above, when the flow changes, and at the time that it returns.
  Time advance(Time now, const Flow& flow, Actions& actions);

  AttemptNumber attempt() const { return attempt_; }
  Time due() const { return queue_left_at_ + limits_.deadline; }
  const Demand& demand() const { return demand_; }
  // It would outlive its link just now.
  bool can_resume() const { return resumable_ && stage_ == Stage::kPrecopy; }
  // From the loss of a link until the destination has answered on a new one.
  bool interrupted() const { return interruption_ && stage_ == Stage::kPrecopy; }
  bool wants_arm() const { return wants_arm_ && !armed_ && !ending_; }
  // Unless the VM's process is timing a pause by a budget that has since been lowered.
  bool keeps_to_its_record() const { return stage_ < Stage::kGranted && excess_budget() == Duration::zero(); }
  // From when it has seen the record armed, after which a recovery has to wait for the destination anyway.
  bool wants_claim() const { return wants_claim_; }
  const claims::Holder& receiver() const { return receiver_; }
  // It has given up, and cannot count on the destination having heard.
  bool wants_to_ask(Time now) const;
  // What it does next decides how long the VM stays paused.
  bool in_pause(Time now) const;
  bool granted() const { return stage_ == Stage::kGranted; }
  // It has told the process to give up or to renounce, and nothing but the answer would take it further.
  bool awaits_last_answer() const { return stage_ == Stage::kGivingUp || stage_ == Stage::kRenouncing; }
  // The VM runs here, and has promised never to give up to this attempt.
  bool over() const { return stage_ == Stage::kOver; }
  cluster::Ending ending() const;
  v1::Tally tally() const;

  // What it has yet to send for the first time; or, while a cap puts its pause off, all that is left.
  Bytes unsent(Time now) const;
  // Of initial state, or of the bulk state that is left.
  Duration longest_load(Time now) const { return std::max(devices_.longest_load(now), devices_.time_to_load_dirty()); }
  v1::Progress report(Time now);

 private:
  enum class Stage {
    kOffering,
    kStarting,
    kPrecopy,
    kPausing,
    kChecking,
    kResuming,
    kStopping,
    kFinishing,
    kGivingUp,
    kGranted,
    kRenouncing,
    kOver,
  };

  struct Turn {
    uint64_t number = 0;
    std::optional<Time> granted_at;
    Duration queue{};
    // The destination's; see HostFacts::stall.
    Duration stall{};
    Time asked_at{};
  };

  struct Interruption {
    Time since{};
    // From then on, another destination would be the better choice.
    Time worth_waiting_until{};
    std::string why;
  };

  struct Resumes {
    uint64_t count = 0;
    // What had been sent, and how many chunks had landed, at the last.
    Bytes sent;
    uint64_t landed = 0;
    // How many links in a row have been sent chunks and delivered none.
    uint32_t fruitless_links = 0;
  };

  struct Repeats {
    Time next{};
    Duration interval{};
  };

  struct Pause {
    Time began{};
    Duration trip_before{};
    Duration lost_before{};
    // How much sooner than usual the watchdog is to end it.
    Duration margin{};
    bool is_counted_as_lost = false;
    std::vector<uint32_t> regrew;
    // In kStopping.
    Time last_round_by{};
    // From kFinishing on, and perhaps sooner.
    std::optional<vm::Stopped> stopped;
  };

  struct Grant {
    Time given_at{};
    Repeats repeats;
    bool destination_runs = false;
  };

  void check_invariants() const;
  Situation situation(Time now) const;
  // It travels as a real guest's last device, but is none that an operator knows of.
  bool is_qemus_stream(uint32_t device) const { return is_real_guest_ && device + 1 == devices_.all().size(); }
  bool streaming() const { return stage_ > Stage::kStarting && stage_ < Stage::kGranted; }
  bool waits_for_process() const {
    return stage_ == Stage::kStarting || (stage_ >= Stage::kPausing && stage_ <= Stage::kGivingUp);
  }
  // Of whichever host is worse, as far as is known.
  Duration stall() const { return std::max(host_.stall, turn_ ? turn_->stall : Duration{}); }
  Duration lateness() const { return std::max(host_.lateness, stall()); }
  // In the whole migration.
  uint32_t pauses_undone() const { return undone_earlier_ + tally_.pauses_undone(); }

  Duration guest_lost() const { return limits_.lost_earlier + convergence_.guest_lost(); }
  // By then the watchdog has ended the pause, unless the VM's process is not running.
  Time pause_is_over_at() const { return pause_->began + limits_.pause_budget + host_.tick; }

  // By how much the budget of the pause under way is more than the record now allows.
  Duration excess_budget() const;
  // When this agent ends such a pause, since the watchdog would be too late.
  Time cut_short_at() const;

  void on_accept(const peer::Accept& accept, Actions& actions);
  void interrupt(Time now, const std::string& why, Actions& actions);
  void on_transfer_resumed(Time now, const peer::Resumed& resumed, Actions& actions);
  void on_devices(Time now, const vm::Devices& devices, Actions& actions);
  void on_resumed(Time now, const vm::Resumed& resumed, Actions& actions);
  void on_prepared(Time now, const peer::Seal& seal, Actions& actions);
  void on_trouble(const vm::Event& event, Actions& actions);
  void end_without_process(const std::string& why, Actions& actions);
  void on_gave_up(Time now, Actions& actions);
  void measure_pause(Time now);
  void count_undone_pause(Time now);

  Time take_step(Time now, Actions& actions);
  void keep_time(Time now, Actions& actions);
  Time next_limit(Time now) const;
  Time offer(const Situation& situation, Actions& actions);
  Time await_link(const Situation& situation, Actions& actions);
  Time precopy(const Situation& situation, Actions& actions);
  Time take_turn(const Situation& situation, bool gate_open, Actions& actions);
  bool grant_needs_quiet(const Situation& situation) const;
  bool postpone_for_late_hosts(const Situation& situation);
  void pause(const Situation& situation, Actions& actions);
  Duration margin_for_a_stall(const Situation& situation) const;
  Time check_again(const Situation& situation, Actions& actions);
  Time begin_last_round(Time now);
  void finish(Time now, Actions& actions);
  Time repeat_grant(Time now, Actions& actions);

  std::string describe_slow_claim() const;
  std::string describe_blocked_path() const;
  cluster::Ending blocked_path() const;
  void give_turn_back(Actions& actions);
  void end(cluster::Ending ending, Actions& actions);
  void end_for_lost_link(const std::string& why, Actions& actions);
  void protocol_error(std::string_view what, Actions& actions);
  std::optional<cluster::Ending> legacy_verdict() const;
  cluster::Ending out_of_time(Time now) const;
  cluster::Ending out_of_allowance(const Situation& situation) const;
  std::string waiting_for(const Situation& situation) const;

  const HostFacts& host_;
  AttemptNumber attempt_;
  uint64_t lineage_;
  bool is_real_guest_;
  std::string migration_;
  HostName destination_;
  Bytes state_size_;
  Time queue_left_at_;
  Time began_ = kNever;
  uint32_t undone_earlier_;
  // What the guest lost in earlier attempts. The record lacks what an agent did not live to report, or reported late.
  Duration lost_by_record_{};
  Duration lost_by_process_{};
  bool only_destination_;
  v1::Settings settings_;
  // A pause has the budget that it began with, which is less than the operator's if the guest may lose no more.
  Limits limits_;
  Duration operators_budget_{};

  Stage stage_ = Stage::kOffering;
  DeviceWatch devices_;
  // From when the link's version is known.
  std::optional<Readiness> readiness_;
  Convergence convergence_;
  Demand demand_;
  Flow flow_;

  bool wants_arm_ = false;
  // The record is armed, and the store's voters have witnessed that; or they have yet to.
  bool armed_ = false;
  bool awaits_voters_ = false;
  bool wants_claim_ = false;
  std::optional<uint64_t> claimed_;
  std::string claim_obstacle_;
  // What the destination needs for its claim in the pause, as of its latest turn; and whether that was too long.
  Duration claim_time_{};
  Duration lock_time_{};
  bool claim_is_too_slow_ = false;
  // The destination's process, as a claim names it.
  claims::Holder receiver_;
  // The link is down, or the destination or the record has said that the attempt is off.
  bool abandoned_ = false;
  std::optional<cluster::Ending> ending_;

  bool resumable_ = false;
  std::optional<Interruption> interruption_;
  Resumes resumes_;
  // See Flow. It holds from link to link, until some state arrives.
  bool path_is_blocked_ = false;

  Repeats offers_;

  uint64_t turns_ = 0;
  std::optional<Turn> turn_;
  // Of all that the attempt has had; and how long a request for a turn may go unanswered after that.
  Duration shortest_deadline_ = Duration::max();
  Duration wait_for_turn_ = 500ms;
  Time no_pause_before_{};
  // When a pause was first postponed because a host was running late.
  std::optional<Time> postponed_at_;
  bool waited_in_pause_ = false;
  bool awaits_last_writes_ = false;
  // From kPausing until the VM has resumed. An attempt that ends in a pause keeps it.
  std::optional<Pause> pause_;
  // In kGranted.
  std::optional<Grant> grant_;
  v1::Tally tally_;
};

}  // namespace baton::migration
