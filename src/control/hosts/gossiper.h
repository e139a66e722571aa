// Tells the other controllers what is too fleeting for the store, ten times a second and at once when it matters.
#pragma once

#include <unordered_map>

#include "control/hosts/sessions.h"

namespace baton::control {

// Migrations' progress is most of what gossip costs, and no decision but the planner's rests on it.
void drop_progress(cluster::Gossip& gossip);

class Gossiper {
 public:
  Gossiper(Context& context, Membership& membership, const Barrier& barrier, const Sessions& sessions);

  void start() { alarm_.ring_soon(); }
  // A drain or a fence may be waiting for an `urgent` one. Of the others, only the planner is sent all.
  void pass_on(const Host& host, const cluster::HostHeartbeat& heartbeat, bool urgent);
  void pass_on(const cluster::RefusedAgent& agent);
  // Has the others pass on the host's next heartbeat, even if that says nothing new.
  void ask_to_listen_for(const Host& host);
  void pass_on(const cluster::Gossip::Weight& weight);
  void pass_on(const cluster::Gossip& part) { unsent_.MergeFrom(part); }
  // Someone is typing, or waits for the echo, if it is `urgent`.
  void pass_on_for_console(const cluster::Gossip& part, bool urgent);
  void pass_on_forecast(const v1::Drain& drain);

 private:
  struct Reporter {
    size_t progress_reports = 0;
    bool was_routine = false;
  };

  void pass_on_to_others(const cluster::Gossip::Report& report, bool urgent);
  void hurry();
  void send();

  Context& context_;
  Membership& membership_;
  const Barrier& barrier_;
  const Sessions& sessions_;
  cluster::Gossip unsent_;
  Bytes unsent_bytes_;
  // In place of those of `unsent_`, for the controllers that do not plan.
  google::protobuf::RepeatedPtrField<cluster::Gossip::Report> reports_for_others_;
  // By host.
  std::unordered_map<std::string, Reporter> reporters_;
  Time sent_;
  Time prompt_at_;
  Time guests_due_;
  Alarm alarm_;
};

}  // namespace baton::control
