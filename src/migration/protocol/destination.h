// The destination's part in one attempt. proto/baton/peer.proto has the sequence; Custody deals with the store.
//
//   launching -> ready -> receiving -> verifying -> prepared -> [claiming -> probing] -> starting -> running
//                                                            |                        |
//                                                        the grant         the point of no return
//
// The two stages in brackets are for a real guest, which may run only once the storage says that it does. The first is
// left out for a source that does not allow it.
//
// While it is receiving, it keeps its copy through the loss of the link if the source can resume.
// Up to the grant, the destination may drop its copy at any time.
#pragma once

#include <optional>

#include "baton/claims.pb.h"
#include "migration/actions.h"
#include "migration/host_facts.h"
#include "migration/interruption.h"
#include "migration/protocol/arrivals.h"
#include "migration/protocol/readiness.h"
#include "switchover/responder.h"

namespace baton::migration {

class Destination {
 public:
  // For which a turn is kept from its source; see `on_turn`.
  static constexpr Duration kLongestHold = 400ms;

  // The source wants to pause, and would need this host's link and storage for about `transfer`.
  struct TurnWish {
    uint64_t number = 0;
    Duration transfer{};
    Duration budget{};
    Duration stop_time{};
  };

  Destination(const HostFacts& host, const cluster::VmRecord& record);

  // The link that the source's first offer came on.
  void on_link_up(uint32_t version);
  void on_link_down(Time now, const std::string& why, LinkFailure failure, Actions& actions);
  // Whether the attempt should use the link that this came on. If so, pass it to on_frame from there.
  bool accepts(const peer::Offer& offer) const { return offer.lineage() == lineage_ || offer.lineage() == 0; }
  bool accepts(const peer::Resume& resume) const { return can_resume() && resume.number() > resumes_; }
  // `channel`: the number of the connection that it came on.
  void on_frame(const peer::Frame& frame, uint32_t channel, Actions& actions);
  // The record, while it holds this attempt.
  void on_record(const cluster::Attempt& attempt, Actions& actions);
  // `receiver`: how the source's claim is to name this copy; null until the storage has answered.
  void on_claim(const claims::Holder* receiver, const std::string& obstacle, Actions& actions);
  // The newest claim names this copy alone.
  void on_claimed(Actions& actions);
  void drop_for_storage(const std::string& obstacle, Actions& actions);
  void on_vm_event(const vm::Event& event, Actions& actions);
  // `queue`: see peer::Turn. If there can be one, a turn that needs quiet is held back until `on_quiet`.
  void on_turn(Time now, Duration queue, Actions& actions);
  // Nothing that the host's other sources have sent is still on its way.
  void on_quiet(Time now, Actions& actions);
  // For a source that throttles its guest. False if the VM's process has yet to answer the last such probe.
  bool probe_process(Actions& actions);
  // Gives the copy up for good, unless it has been granted.
  void drop(cluster::Ending ending, Actions& actions);
  void on_process_lost(const std::string& trouble, Actions& actions);
  // Call after any of the above, and at the time that it returns.
  Time advance(Time now, Actions& actions);

  AttemptNumber attempt() const { return attempt_; }
  // Set from when the turn could be used until it is over.
  std::optional<TurnWish> turn_wish() const;
  // The VM is paused, or about to be. This ends with the turn, since a source that has undone the pause may be cut off.
  bool in_pause() const;
  // Until when the host's other sources should be quiet for the sake of its grant, if at all.
  std::optional<Time> quiet_until() const;
  bool awaits_quiet() const { return turn_ && turn_->held_until != kNever; }
  // Once the VM runs: how long it was paused, but for the trip of the source's `Finish`.
  Duration pause() const { return pause_.value_or(Duration{}); }
  // Before that pause, by its source's word. No migration lasts long enough for more.
  Duration guest_lost() const {
    return finish_ ? from_us(std::min(finish_->guest_lost_us(), to_us(168h))) : Duration{};
  }
  Duration longest_possible_pause() const { return pause() + largest_budget_; }
  bool was_probed() const { return probed_; }
  bool has_asked_for_a_turn() const { return asked_for_a_turn_; }
  // The source has written a claim that names this copy too.
  bool expects_shared_claim() const { return asked_for_a_turn_ && source_writes_claims_; }
  // Its number, or 0 if the source has not said.
  uint64_t shared_claim() const { return shared_claim_; }
  bool claims_first() const { return claims_first_; }
  // For the source, with its turn.
  void set_claim_time(Duration time) { claim_time_ = time; }
  // It has had the grant, and runs the VM only after `on_claimed`.
  bool takes_over() const { return claims_first_ && stage_ >= Stage::kClaiming && stage_ != Stage::kDropped; }
  // It is a real guest's, and has never told its process to run.
  bool never_ran() const { return is_real_guest_ && !told_to_run_; }
  // The source has sent everything, and may have given the VM up.
  bool had_finish() const { return finish_.has_value(); }
  // Set once the copy has been dropped.
  const std::optional<cluster::Ending>& ending() const { return ending_; }

 private:
  enum class Stage {
    kLaunching,
    kReady,
    kReceiving,
    kVerifying,
    kPrepared,
    kClaiming,
    kProbing,
    kStarting,
    kRunning,
    kDropped
  };

  struct Turn {
    peer::TurnRequest request;
    Time expires = kNever;
    Duration queue{};
    // When the source is told of it at the latest, unless it has been.
    Time held_until = kNever;
    // While it waits in line: when the VM's process is told that no pause is near, and whether it has been.
    Time stand_down_at = kNever;
    bool stood_down = false;
    // Its turn has come, and is kept this long for that process to catch up again.
    Time kept_until = kNever;
  };

  struct Interruption {
    Time since{};
    std::string why;
  };

  void check_invariants() const;
  bool can_resume() const { return resumable_ && stage_ == Stage::kReceiving && !finish_; }
  void resume(const peer::Resume& resume, Actions& actions);
  void cancel_turn(Actions& actions);
  void drop_for_lost_link(const std::string& why, Actions& actions);
  bool take_frame(const peer::Frame& frame, uint32_t channel, Actions& actions);
  void on_loading(const vm::Loading& loading, Actions& actions);
  void on_verified(const peer::Seal& seal, Actions& actions);
  void on_grant(const peer::Seal& seal, Actions& actions);
  Time watch_takeover(Time now, Actions& actions);
  void ping(Actions& actions);
  void run(Actions& actions);
  void drop_unless_started(cluster::Ending ending, Actions& actions);
  void measure_pause(Time now);
  Duration length_of_turn() const;
  Time wait_in_line(Time now, Actions& actions);
  void tell_turn(Time now, Actions& actions);
  void answer(Actions& actions);
  Time watch_process(Time now, Actions& actions);

  const HostFacts& host_;
  AttemptNumber attempt_;
  uint64_t lineage_;
  HostName source_;
  Duration stop_time_;
  Duration time_to_pin_;
  bool is_real_guest_;
  bool source_writes_claims_ = false;
  bool claims_first_ = false;
  bool takes_guest_pages_ = false;
  bool asked_for_a_turn_ = false;
  uint64_t shared_claim_ = 0;
  Duration claim_time_{};
  Stage stage_ = Stage::kLaunching;
  // From the first offer.
  std::optional<Dialect> dialect_;
  bool resumable_ = false;
  // Absent until the storage has answered.
  std::optional<peer::Accept> accept_;
  uint64_t resumes_ = 0;
  std::optional<Interruption> interruption_;
  Duration deadline_{};
  Duration pause_budget_{};
  // A pause keeps the budget with which it began.
  Duration largest_budget_{};
  // No earlier than the migration began.
  Time began_ = kNever;

  // How many looks in a row have found that the VM's process said nothing since the one before.
  uint32_t silent_looks_ = 0;
  Time next_look_{};
  uint32_t unanswered_pings_ = 0;
  bool probed_ = false;

  Time running_due_ = kNever;
  bool told_to_stand_down_ = false;
  std::string claim_obstacle_;
  // Since the grant.
  bool lost_source_ = false;
  bool told_to_run_ = false;
  // Its process has said that the host is short of memory.
  bool lacked_room_ = false;

  Arrivals arrivals_;
  switchover::Responder responder_;
  switchover::LegacyResponder legacy_;
  std::optional<Turn> turn_;
  // How long other sources have been quiet for it, as of the last `advance`; and that moment, if they then were.
  Duration quiet_for_{};
  std::optional<Time> quiet_at_;
  // The catch-up commands that the VM's process has yet to answer.
  uint32_t catching_up_ = 0;
  std::optional<peer::Finish> finish_;
  std::optional<Time> paused_at_;
  std::optional<Duration> pause_;
  std::optional<cluster::Ending> ending_;
};

}  // namespace baton::migration
