// A store in memory that takes every liberty that store/store.h allows, as often as its Weather says.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "simulation/model/environment.h"
#include "store/store.h"
#include "tests/simulator/world/random.h"

namespace baton::simulator {

class MemoryStore {
 public:
  struct Weather {
    // For a request, a reply, or news for a follower: each takes between half of this and all of it.
    Duration latency = 1ms;
    // What each transaction takes of the store's time. They wait their turn, and time out if that is far off.
    Duration service{};
    // The chances that a caller is told that the outcome is unknown: of a transaction that was carried out, of
    // one that never will be, and of one that still may be, between `earliness` and `lateness` afterwards.
    double lost_replies = 0;
    double lost_requests = 0;
    double late_requests = 0;
    Duration earliness = 1ms;
    Duration lateness = 20s;
    // The chance that a follower falls behind, by up to `lag`. It may then see only each key's newest value.
    double lagging = 0;
    Duration lag = 3s;
    // Only transactions that put something lose their replies.
    bool answers_reads = false;
  };

  // One caller's connection. Once it is destroyed it calls nothing back, but what it sent may still be carried out.
  class Client : public store::Store {
   public:
    // While it is cut off its transactions time out, and its followers hear nothing.
    virtual void set_cut_off(bool cut_off) = 0;
    // Its followers hear everything this much later.
    virtual void set_lag(Duration lag) = 0;
  };

  // It must outlast its clients, and the tasks that it schedules.
  MemoryStore(model::Scheduler& scheduler, uint64_t seed) : scheduler_(scheduler), random_(seed) {}

  // Callbacks go through the caller's own scheduler, so that they wait while the caller is paused.
  std::unique_ptr<Client> connect(model::Scheduler& callers);
  std::unique_ptr<Client> connect() { return connect(scheduler_); }

  // Writes the cluster's record, as `baton cluster create` would.
  void create_cluster(const ClusterId& cluster = kCluster);
  inline static const ClusterId kCluster{"simulated"};

  struct Write {
    store::Entry entry;
    bool erased = false;
  };
  // All that the store's disks hold. The default is an empty store's.
  struct Disk {
    std::map<std::string, store::Entry> entries;
    store::Revision revision = 1;
    std::vector<Write> log;
  };
  Disk copy_disk() const { return {entries_, revision_, log_}; }
  // The store must be down. Whatever was on its way to it or from it is lost. Returns the disk that it had.
  Disk swap_disk(Disk disk);
  // At once, as an operator's tool would.
  void write(const store::Transaction& transaction) { carry_out(transaction); }

  // As another tenant of a stock etcd would.
  void skip_revisions(store::Revision count) { skipped_ = skipped_.value_or(0) + count; }

  // An outage, which breaks every connection. Some of the transactions that time out during it are carried out when it
  // ends.
  void set_down(bool down);
  // The same, but the end of another outage does not end this one.
  void hold_down(bool down);

  const std::map<std::string, store::Entry>& entries() const { return entries_; }
  store::Revision revision() const { return revision_; }

  Weather weather;
  // Hears of each write at the instant that it commits. An erased key has no entry.
  std::function<void(const std::string& key, const store::Entry* entry)> on_write;
  // Hears of each transaction as it is sent, whatever then becomes of it.
  std::function<void(const store::Transaction& transaction)> on_sent;

 private:
  class Connection;
  struct Caller;

  void submit(const std::shared_ptr<Caller>& caller, store::Transaction transaction,
              std::function<void(store::Outcome)> done);
  void carry_out_unheard(store::Transaction transaction, Duration delay);
  store::Outcome carry_out(const store::Transaction& transaction);
  bool holds(const store::Condition& condition) const;
  std::vector<store::Entry> read(const store::Range& range) const;
  void reconnect(Caller& caller) const;
  void announce();
  void announce_to(const std::shared_ptr<Caller>& caller);
  // Whether the key existed after that many writes.
  bool held(const std::string& key, size_t writes) const;
  std::vector<Write> writes_under(const std::string& prefix, size_t from, size_t to) const;
  // What a fresh listing shows of the news, to a follower that has had the first `seen` writes.
  std::vector<Write> as_listing(const std::vector<Write>& news, size_t seen) const;
  void list_again(Caller& caller, size_t following) const;
  void catch_up(Caller& caller, size_t writes, store::Revision revision, bool relist);
  Duration latency() { return weather.latency / 2 + random_.up_to(weather.latency / 2); }

  model::Scheduler& scheduler_;
  Random random_;
  std::map<std::string, store::Entry> entries_;
  store::Revision revision_ = 1;
  std::vector<Write> log_;
  std::vector<std::weak_ptr<Caller>> callers_;
  Time busy_until_{};
  bool down_ = false;
  bool held_down_ = false;
  uint64_t swaps_ = 0;
  uint64_t outages_ = 0;
  // Since the last write. Absent if the store has no other tenant.
  std::optional<store::Revision> skipped_;
  std::vector<store::Transaction> held_by_outage_;
};

}  // namespace baton::simulator
