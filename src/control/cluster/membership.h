// Which controllers are alive, which serves each rack, and which is the planner.
//
// Each rewrites its member record a few times a second. One is dead when several of our own rewrites have gone by
// without one of its, so no one dies while the store is down or we ourselves are paused.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "control/state/context.h"

namespace baton::control {

class Membership : public Fleet::Listener {
 public:
  struct Colleague {
    std::string address;
    bool live = false;
    uint32_t beats_missed = 0;
    // That of our own beat by which it had missed too many. 0 if it has not.
    Revision overdue_at = 0;
    // It has written its record since we read the store, which may hold that of one that is long dead.
    bool has_beaten = false;
    // How often it has done so as a controller from before 0.3.0.
    uint32_t unsupported_beats = 0;
    // From its latest gossip.
    Time heard = Time::min();
    bool healthy = false;
    bool takes_standbys = false;
    std::optional<uint64_t> stamp;
    // When we sent the latest gossip that it is known to have heard.
    Time heard_us = Time::min();
  };

  // Called from an alarm, after the live controllers or the planner have changed.
  Membership(Context& context, std::function<void()> on_change);

  // Rendezvous hashing: a rack goes to the controller that ranks highest for it, so a change moves few racks.
  static uint64_t rank(const std::string& controller, const std::string& rack);

  void on_gossip(const cluster::Gossip& gossip);
  // Puts the heartbeat in our next member record, if some live colleague does not hear our gossip.
  void pass_on(const Host& host, const cluster::HostHeartbeat& heartbeat);
  // The same for the hosts of Gossip.guests, so that nobody takes them for unreachable. They may take several records.
  void vouch_for(std::vector<std::string> guests);
  // While set, it stops beating if some colleague is well, so that the others take over its racks and any planning.
  void stand_aside(bool on) { standing_aside_ = on; }
  // Whether that controller's gossip is arriving.
  bool hears(const std::string& name) const;
  // Whether our gossip is known to reach every live colleague.
  bool is_heard_by_all() const { return count_unreached() == 0; }
  size_t count_unreached() const;
  // Empty unless two live controllers advertise one address.
  std::string describe_shared_address() const;
  // Empty unless a live controller is from before 0.3.0.
  std::string describe_unsupported() const;

  const std::map<std::string, Colleague>& colleagues() const { return colleagues_; }
  size_t live() const { return live_.size(); }
  bool serves(const std::string& rack) const;
  // Where a host of this rack would be better off. Null if that is here, or if nobody else is known to be well now.
  const Colleague* better_home(const std::string& rack) const;
  // Where it would be best off without us. Null if nobody else is known to be well now.
  const Colleague* best_colleague(const std::string& rack) const { return ranking_above(0, rack); }
  // The one that would serve the rack without us, if it takes standby streams. Unlike the two above, it does not change
  // with each late gossip, since every change costs the rack's hosts a handshake.
  const Colleague* standby_for(const std::string& rack) const;
  // For our gossip. An echo of it tells us when it was sent; one from an earlier process of ours is out of range.
  uint64_t stamp() const;

  bool planning() const { return planning_; }
  // Makes a transaction fail if another planner has taken over.
  store::Condition term() const;

 private:
  void on_member(const Member& member) override;
  void on_caught_up() override;
  void check_name(const cluster::MemberRecord& record);
  void check_version(const Member& member, Colleague& colleague);
  void beat();
  void write_clock_reading();
  void review();
  void claim_planner();
  bool hears_us(const Colleague& colleague) const;
  bool is_well(const Colleague& colleague) const;
  const Colleague* ranking_above(uint64_t best_rank, const std::string& rack) const;

  Context& context_;
  std::function<void()> on_change_;
  std::map<std::string, Colleague> colleagues_;
  // With ourselves.
  std::vector<std::string> live_;
  Alarm beat_;
  Alarm review_;
  // The next beat waits for the last one's answer until then.
  Time beat_overdue_ = Time::min();
  bool announced_ = false;
  bool standing_aside_ = false;
  // By host, for the next beat.
  std::map<std::string, cluster::HostHeartbeat> unsent_;
  std::vector<std::string> unsent_guests_;
  std::string shared_address_logged_;
  // See MemberRecord.started.
  Revision started_ = 0;
  // How often an older controller has written our member record since we started.
  uint32_t beats_of_namesake_ = 0;

  Revision term_ = 0;
  // Of the clock reading in the store, as of the last answer.
  Revision reading_revision_ = 0;
  bool claiming_ = false;
  bool planning_ = false;
};

}  // namespace baton::control
