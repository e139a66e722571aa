// Stands between a controller and its store, and lets nothing through unless that is the store it was using before.
//
// Every transaction is made conditional on the cluster's newest timeline, so none can change an empty store or another
// cluster's. Whenever a connection or a watch ends, however briefly, the next may lead to another store. Traffic is
// then held in both directions until the cluster's record has been read again and a new timeline has begun.
#pragma once

#include <deque>
#include <random>

#include "control/state/options.h"
#include "control/state/timelines.h"
#include "control/state/timers.h"

namespace baton::control {

class CheckedStore final : public store::Store, private store::Store::Follower {
 public:
  CheckedStore(const Options& options, store::Store& store, Timers& timers, Observer& observer);

  void commit(store::Transaction transaction, std::function<void(store::Outcome)> done) override;
  // Takes one follower, and begins the first check.
  void follow(std::string prefix, store::Store::Follower& follower) override;

  // The listener is called for each new timeline, before anything that was written in it is delivered.
  void on_timeline(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }
  // The test says whether enough hosts have attached in the present timeline to rule out a rollback before it.
  void set_is_confirmed(std::function<bool()> test) { is_confirmed_ = std::move(test); }
  // Writes the cluster's record, if the store has none. `done` learns whether the store answered.
  void create(const v1::AuditEntry& call, std::function<void(bool)> done);
  // A host has shown a signed position that the store lacks. If this fails, the host will show it again. If not, every
  // controller starts again, so none ever knows two generations.
  void begin_generation(const std::string& host, const cluster::StorePosition& lost, uint64_t cluster_ms);

  // NOT_CREATED or OTHER_CLUSTER if a check has just found that, and then `advice` explains it.
  v1::Cluster::State state() const { return state_; }
  const std::string& advice() const { return advice_; }
  // Empty until a check has passed.
  const cluster::ClusterRecord& record() const { return record_; }
  // The latest that has been let through.
  const cluster::StorePosition& position() const { return position_; }
  store::Revision timeline_began() const { return record_revision_; }
  // A transaction that was held is sent in whatever timeline comes next, unless it has this.
  store::Condition in_this_timeline() const;

 private:
  struct Request {
    store::Transaction transaction;
    std::function<void(store::Outcome)> done;
    Time expires;
  };

  struct Event {
    // Empty for news of how far the follower has got.
    std::string key;
    std::function<void()> deliver;
  };

  void on_put(const store::Entry& entry) override;
  void on_erase(const std::string& key, store::Revision revision) override;
  void on_caught_up(store::Revision revision) override;

  void distrust();
  void close();
  void send(Request request);
  void on_outcome(Request request, const cluster::StorePosition& sent_at, store::Outcome outcome);
  void tick();
  // `replaces`: the revision of the cluster's record, if the transaction is to begin a timeline; otherwise 0.
  void check(store::Transaction transaction, store::Revision replaces);
  void on_checked(const store::Outcome& outcome, store::Revision replaces);
  void refuse(v1::Cluster::State state, std::string advice);
  void give_up();
  void open(cluster::ClusterRecord record, store::Revision record_revision);
  void saw(store::Revision revision) { position_.set_revision(std::max(position_.revision(), revision)); }

  const Options& options_;
  store::Store& store_;
  Timers& timers_;
  Observer& observer_;
  std::mt19937_64 random_;
  Alarm alarm_;
  std::string prefix_;
  store::Store::Follower* follower_ = nullptr;
  std::vector<std::function<void()>> listeners_;
  std::function<bool()> is_confirmed_ = [] { return false; };

  v1::Cluster::State state_ = v1::Cluster::READY;
  std::string advice_;
  cluster::ClusterRecord record_;
  store::Revision record_revision_ = 0;
  // Of the newest cluster record that the watch has brought. Events stay held until a check has read it.
  store::Revision announced_revision_ = 0;
  cluster::StorePosition position_;

  bool open_ = false;
  bool given_up_ = false;
  bool needs_timeline_ = true;
  bool beginning_generation_ = false;
  // Counts the times that it has closed, so that the answer to an earlier check is ignored.
  uint64_t closings_ = 0;
  // Likewise for breaks, and the outcomes of transactions.
  uint64_t breaks_ = 0;
  // When a check last found the wrong store.
  Time refused_at_;
  // As the follower was last told.
  store::Revision caught_up_ = 0;
  std::deque<Request> held_requests_;
  std::deque<Event> held_events_;
};

}  // namespace baton::control
