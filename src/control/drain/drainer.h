// Runs the drains, at the planner: which VM leaves next and when, and each host's share of the bottlenecks.
//
// The busiest host sets how long a drain takes. So its VMs start first, and it gets the largest weight.
#pragma once

#include <functional>
#include <map>

#include "control/migrations/pacing.h"
#include "control/migrations/planner.h"
#include "control/status/views.h"

namespace baton::control {

class Drainer : public Fleet::Listener {
 public:
  struct Helpers {
    const Membership& membership;
    const Reports& reports;
    const Views& views;
    Placement& placement;
    Planner& planner;
    std::function<void(const cluster::Gossip::Weight& weight)> set_weight;
  };

  Drainer(Context& context, Helpers helpers);

  void on_planner_changed();
  // Something that bears on what this host should be sending has changed.
  void reconsider(const Host& host);
  // The same, if that is only its reported backlog.
  void on_backlog(const Host& host);

 private:
  // One host of one drain, as it was last surveyed.
  struct Source {
    const Host* host = nullptr;
    bool stale = true;
    // It should be surveyed again at the next tick, since one of its VMs waits for time to pass or for room.
    bool waiting = false;
    // The VMs that may start, the next one last.
    std::vector<const Vm*> queue;
    Bytes queued_bytes;
    Demand demand;
    // The VMs that are neither gone nor blocked, and the drain's migrations that are under way.
    size_t remaining = 0;
    size_t running = 0;
    // It has a migration with state to send, whoever started that.
    bool sending = false;
    // One of its VMs that need not go last is being sent, or may start. See Standing::goes_last.
    bool has_earlier_vms = false;
    // The sizes of the VMs that have state to send, newest attempt first.
    std::vector<Bytes> open;
    Pipeline pipeline;
    // The hosts that VMs are leaving to make room for this one's.
    Names clearing;

    Bytes bytes_left() const { return queued_bytes + pipeline.unsent_bytes(); }
    bool goes_after(const Source& other) const;
  };
  using Weights = std::map<std::string, cluster::Gossip::Weight>;
  struct Job {
    std::map<std::string, Source> sources;
    // See host_order.h. Absent until it has been worked out.
    std::optional<Names> first;
    bool finishing = false;
    // True of one of its sources that is up, or not yet known.
    bool has_earlier_vms = true;
    // Its migrations from hosts that were undrained. They count toward its limits until they have ended.
    Names dropped;
    // The urgency of its next VM, and how many places under the fleet's limit it may want when it is next planned.
    int32_t urgency = 0;
    size_t places_wanted = 0;
  };

  void on_host(const Host& host) override { reconsider(host); }
  void on_host_load(const Host& host) override { reconsider(host); }
  void on_migration(const Migration& migration) override;
  void on_drain(const Drain& drain) override;

  void note_if_dropped(const Migration& migration);
  void end_job(const std::string& name);
  void plan_soon();
  void plan_soon(const std::string& drain);
  void make_due(const std::string& drain);
  std::vector<const Drain*> in_order(const Names& names);
  void plan();
  void tick();
  void survey(Source& source, const Drain& drain);
  void read_backlog(Source& source);
  void survey_idle_vm(Source& source, const Vm& vm, const Drain& drain);
  void publish();
  void publish_demand();
  void publish_bytes_left();
  void publish_weights(const std::vector<const Drain*>& drains);
  void add_weights(const Drain& drain, double scale, Weights& weights) const;
  const Names& hosts_that_go_first(Job& job);
  void start_migrations(Job& job, const Drain& drain);
  static void note_places_wanted(Job& job, const Drain& drain, size_t most);
  bool is_called_for(const Source& source, const Drain& drain, Bytes mean_left) const;
  bool start_next(Source& source, const Drain& drain);
  void end_if_out_of_time(Job& job, const Drain& drain);
  bool has_nothing_to_wait_for(Job& job, const Drain& drain);
  void finish_if_done(Job& job, const Drain& drain);

  Context& context_;
  Helpers helpers_;
  // By drain, for those that are not over.
  std::map<std::string, Job> jobs_;
  Index jobs_by_host_;
  // The jobs that the next plan() visits. A rollout has up to a thousand, and few of them change between two plans.
  Names due_;
  bool weights_due_ = false;
  Time next_plan_;
  Alarm plan_;
  Alarm tick_;
};

}  // namespace baton::control
