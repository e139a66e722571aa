// Transactions and followers of the store in memory.
#include "tests/simulator/world/memory_store.h"

#include <set>
#include <span>

#include "base/check.h"
#include "control/state/timelines.h"

namespace baton::simulator {
namespace {

constexpr Duration kTimeout = 2s;

bool covers(const store::Range& range, const std::string& key) {
  return range.end.empty() ? key == range.key : key >= range.key && key < range.end;
}

// etcd refuses a transaction that writes one key twice.
void check_writes_are_distinct(const store::Transaction& transaction) {
  std::set<std::string_view> keys;
  for (const store::Entry& put : transaction.puts) {
    BATON_CHECK(keys.insert(put.key).second);
    for (const store::Range& erase : transaction.erases) BATON_CHECK(!covers(erase, put.key));
  }
}

}  // namespace

struct MemoryStore::Caller {
  struct Following {
    std::string prefix;
    store::Store::Follower* follower;
    // How much of the log it has had; absent until its first listing.
    std::optional<size_t> writes;
    // It has thrown away some of what it was told after this revision.
    std::optional<store::Revision> again_from;
  };

  model::Scheduler& scheduler;
  std::vector<Following> followings;
  bool cut_off = false;
  Duration lag{};
  // News arrives in order.
  Time last_news;
  // The store's counts when it last connected.
  uint64_t swaps = 0;
  uint64_t outages = 0;
  std::function<void()> on_break;
};

class MemoryStore::Connection final : public Client {
 public:
  Connection(MemoryStore& store, std::shared_ptr<Caller> caller) : store_(store), caller_(std::move(caller)) {}

  void commit(store::Transaction transaction, std::function<void(store::Outcome)> done) override {
    check_writes_are_distinct(transaction);
    if (store_.on_sent) store_.on_sent(transaction);
    store_.submit(caller_, std::move(transaction), std::move(done));
  }
  void follow(std::string prefix, Follower& follower) override {
    caller_->followings.push_back({std::move(prefix), &follower});
    store_.announce_to(caller_);
  }
  void on_break(std::function<void()> listener) override { caller_->on_break = std::move(listener); }
  void tell_again(const std::vector<std::string>& /*keys*/, store::Revision revision) override {
    for (Caller::Following& following : caller_->followings) following.again_from = revision;
    store_.announce_to(caller_);
  }
  bool skips_revisions() const override { return store_.skipped_.has_value(); }
  void set_lag(Duration lag) override { caller_->lag = lag; }
  void set_cut_off(bool cut_off) override {
    caller_->cut_off = cut_off;
    store_.announce_to(caller_);
  }

 private:
  MemoryStore& store_;
  std::shared_ptr<Caller> caller_;
};

std::unique_ptr<MemoryStore::Client> MemoryStore::connect(model::Scheduler& callers) {
  const auto caller = std::make_shared<Caller>(Caller{.scheduler = callers, .swaps = swaps_, .outages = outages_});
  std::erase_if(callers_, [](const auto& earlier) { return earlier.expired(); });
  callers_.push_back(caller);
  return std::make_unique<Connection>(*this, caller);
}

void MemoryStore::create_cluster(const ClusterId& cluster) {
  carry_out(control::create_cluster(cluster, random_.bits()));
}

MemoryStore::Disk MemoryStore::swap_disk(Disk disk) {
  BATON_CHECK(down_);
  ++swaps_;
  held_by_outage_.clear();
  std::swap(entries_, disk.entries);
  std::swap(revision_, disk.revision);
  std::swap(log_, disk.log);
  return disk;
}

void MemoryStore::hold_down(bool down) {
  held_down_ = down;
  set_down(down);
}

void MemoryStore::set_down(bool down) {
  const bool was_down = std::exchange(down_, down || held_down_);
  if (down_) return;
  outages_ += was_down;
  for (store::Transaction& held : std::exchange(held_by_outage_, {})) carry_out_unheard(std::move(held), latency());
  announce();
}

void MemoryStore::submit(const std::shared_ptr<Caller>& caller, store::Transaction transaction,
                         std::function<void(store::Outcome)> done) {
  auto reply = [this, caller = std::weak_ptr{caller}, done = std::move(done)](Duration delay, store::Outcome outcome) {
    if (caller.expired()) return;
    caller.lock()->scheduler.at(scheduler_.now() + delay, [caller, done, outcome = std::move(outcome)] {
      if (!caller.expired()) done(outcome);
    });
  };
  if (caller->cut_off || caller->swaps != swaps_ || random_.chance(weather.lost_requests))
    return reply(random_.up_to(kTimeout), {});
  if (random_.chance(weather.late_requests)) {
    carry_out_unheard(std::move(transaction), random_.spread(weather.earliness, weather.lateness));
    return reply(random_.spread(weather.latency, kTimeout), {});
  }
  if (busy_until_ > scheduler_.now() + kTimeout) return reply(kTimeout, {});
  busy_until_ = std::max(busy_until_, scheduler_.now()) + weather.service;
  scheduler_.at(busy_until_ + latency(),
                [this, transaction = std::move(transaction), reply = std::move(reply), swaps = caller->swaps] {
                  if (swaps != swaps_) return reply(latency(), {});
                  if (down_) {
                    if (random_.chance(0.5)) held_by_outage_.push_back(transaction);
                    return reply(kTimeout, {});
                  }
                  store::Outcome outcome = carry_out(transaction);
                  if (!(weather.answers_reads && transaction.puts.empty()) && random_.chance(weather.lost_replies))
                    return reply(random_.spread(weather.latency, kTimeout), {});
                  reply(latency(), std::move(outcome));
                });
}

void MemoryStore::carry_out_unheard(store::Transaction transaction, Duration delay) {
  scheduler_.at(scheduler_.now() + delay, [this, transaction = std::move(transaction), swaps = swaps_] {
    if (!down_ && swaps == swaps_) carry_out(transaction);
  });
}

store::Outcome MemoryStore::carry_out(const store::Transaction& transaction) {
  const bool commits = std::ranges::all_of(transaction.conditions, [this](const auto& each) { return holds(each); }) &&
                       (transaction.still_at == 0 || transaction.still_at == revision_);
  const store::Revision next = revision_ + skipped_.value_or(0) + 1;
  const size_t first_write = log_.size();
  if (commits) {
    for (const store::Range& range : transaction.erases) {
      for (const store::Entry& gone : read(range)) {
        entries_.erase(gone.key);
        log_.push_back({.entry = {.key = gone.key, .revision = next}, .erased = true});
      }
    }
    for (const store::Entry& put : transaction.puts) {
      log_.push_back({entries_[put.key] = {put.key, put.value, next}});
    }
  }
  if (log_.size() > first_write) {
    revision_ = next;
    if (skipped_) skipped_ = 0;
  }
  store::Outcome outcome{commits ? store::Outcome::Kind::kCommitted : store::Outcome::Kind::kConflict, revision_};
  for (const store::Range& range : transaction.reads) {
    std::ranges::move(read(range), std::back_inserter(outcome.entries));
  }
  for (const Write& write : std::span{log_}.subspan(first_write)) {
    if (on_write) on_write(write.entry.key, write.erased ? nullptr : &write.entry);
  }
  announce();
  return outcome;
}

bool MemoryStore::holds(const store::Condition& condition) const {
  const auto found = entries_.find(condition.key);
  if (found == entries_.end()) return !condition.value && condition.revision == 0;
  return condition.value ? found->second.value == *condition.value : found->second.revision == condition.revision;
}

std::vector<store::Entry> MemoryStore::read(const store::Range& range) const {
  std::vector<store::Entry> found;
  for (auto at = entries_.lower_bound(range.key); at != entries_.end() && covers(range, at->first); ++at) {
    found.push_back(at->second);
  }
  return found;
}

void MemoryStore::reconnect(Caller& caller) const {
  if (down_ || caller.cut_off || (caller.outages == outages_ && caller.swaps == swaps_)) return;
  caller.outages = outages_;
  caller.swaps = swaps_;
  if (caller.on_break) caller.on_break();
}

void MemoryStore::announce() {
  for (const auto& caller : callers_) {
    if (!caller.expired()) announce_to(caller.lock());
  }
}

void MemoryStore::announce_to(const std::shared_ptr<Caller>& caller) {
  if (down_ || caller->cut_off) return;
  if (caller->outages != outages_ || caller->swaps != swaps_) {
    caller->scheduler.at(scheduler_.now(), [this, caller = std::weak_ptr{caller}] {
      if (!caller.expired()) reconnect(*caller.lock());
    });
  }
  const bool lags = random_.chance(weather.lagging);
  const Time now = scheduler_.now();
  // News that finds the follower still behind is delivered together with the next, as by a fresh listing.
  const bool relist = caller->last_news > now + caller->lag + weather.latency && random_.chance(0.5);
  caller->last_news = std::max(caller->last_news, now + caller->lag + (lags ? random_.up_to(weather.lag) : latency()));
  caller->scheduler.at(caller->last_news, [this, caller = std::weak_ptr{caller}, writes = log_.size(),
                                           revision = revision_, relist, swaps = swaps_] {
    if (caller.expired() || swaps != swaps_) return;
    reconnect(*caller.lock());
    if (caller.lock()->swaps != swaps_) return;
    catch_up(*caller.lock(), relist ? log_.size() : writes, relist ? revision_ : revision, relist);
  });
}

bool MemoryStore::held(const std::string& key, size_t writes) const {
  while (writes > 0 && log_[writes - 1].entry.key != key) --writes;
  return writes > 0 && !log_[writes - 1].erased;
}

std::vector<MemoryStore::Write> MemoryStore::writes_under(const std::string& prefix, size_t from, size_t to) const {
  std::vector<Write> writes;
  std::ranges::copy_if(std::span{log_}.subspan(from, to - from), std::back_inserter(writes),
                       [&](const Write& write) { return write.entry.key.starts_with(prefix); });
  return writes;
}

std::vector<MemoryStore::Write> MemoryStore::as_listing(const std::vector<Write>& news, size_t seen) const {
  std::map<std::string, Write> newest;
  for (const Write& write : news) newest[write.entry.key] = write;
  std::vector<Write> listing;
  for (const auto& [key, write] : newest) {
    // A listing cannot show that a key came and went.
    if (!write.erased || held(key, seen)) listing.push_back(write);
  }
  return listing;
}

void MemoryStore::list_again(Caller& caller, size_t following) const {
  const Caller::Following before = caller.followings[following];
  caller.followings[following] = {before.prefix, before.follower, log_.size()};
  std::map<std::string, Write> newest;
  for (const Write& write : writes_under(before.prefix, 0, log_.size())) {
    if (write.entry.revision > before.again_from) newest[write.entry.key] = write;
  }
  for (const auto& [key, write] : newest) {
    write.erased ? before.follower->on_erase(key, write.entry.revision) : before.follower->on_put(write.entry);
  }
  before.follower->on_caught_up(revision_);
}

void MemoryStore::catch_up(Caller& caller, size_t writes, store::Revision revision, bool relist) {
  // By index, since a follower may add another.
  for (size_t i = 0; i < caller.followings.size(); ++i) {
    const Caller::Following following = caller.followings[i];
    if (following.again_from) {
      list_again(caller, i);
      continue;
    }
    if (following.writes > writes) continue;
    caller.followings[i].writes = writes;
    const size_t seen = following.writes.value_or(0);
    std::vector<Write> news = writes_under(following.prefix, seen, writes);
    if (relist || !following.writes) news = as_listing(news, seen);
    for (const auto& [entry, erased] : news) {
      erased ? following.follower->on_erase(entry.key, entry.revision) : following.follower->on_put(entry);
    }
    following.follower->on_caught_up(revision);
  }
}

}  // namespace baton::simulator
