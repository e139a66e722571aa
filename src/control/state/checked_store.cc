// Holds and releases the traffic, and makes the checks.
#include "control/state/checked_store.h"

#include "control/state/context.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

// An unanswered check is made again, since the store may have a new leader by now.
constexpr Duration kCheckEvery = 200ms;
// As long as the store's client would wait for a leader.
constexpr Duration kLongestHold = 2s;
// A controller that has not heard from the wrong store for this long no longer knows what the store holds.
constexpr Duration kRefusalLasts = 3s;

}  // namespace

CheckedStore::CheckedStore(const Options& options, store::Store& store, Timers& timers, Observer& observer)
    : options_(options),
      store_(store),
      timers_(timers),
      observer_(observer),
      random_(~options.instance),
      alarm_(timers, [this] { tick(); }) {}

void CheckedStore::follow(std::string prefix, store::Store::Follower& follower) {
  prefix_ = std::move(prefix);
  follower_ = &follower;
  store_.on_break([this] { distrust(); });
  alarm_.ring_soon();
}

void CheckedStore::distrust() {
  needs_timeline_ = true;
  ++breaks_;
  ++closings_;
  close();
  if (held_events_.empty()) return;
  // No later check can tell which store these came from.
  std::vector<std::string> keys;
  for (Event& event : std::exchange(held_events_, {})) {
    if (!event.key.empty()) keys.push_back(std::move(event.key));
  }
  announced_revision_ = 0;
  store_.tell_again(keys, caught_up_);
}

void CheckedStore::close() {
  if (!std::exchange(open_, false)) return;
  ++closings_;
  alarm_.ring_soon();
}

void CheckedStore::commit(store::Transaction transaction, std::function<void(store::Outcome)> done) {
  send({std::move(transaction), std::move(done), timers_.now() + kLongestHold});
}

store::Condition CheckedStore::in_this_timeline() const {
  return {keys::kTimeline, std::to_string(position_.timeline())};
}

void CheckedStore::send(Request request) {
  if (!open_) return held_requests_.push_back(std::move(request));
  store::Transaction guarded = request.transaction;
  // A caller that reads nothing, and expects conflicts, learns nothing false from one more.
  if (!guarded.reads.empty() || guarded.conditions.empty()) guarded.reads.push_back({keys::kTimeline});
  guarded.conditions.push_back(in_this_timeline());
  store_.commit(std::move(guarded), [this, request = std::move(request), sent_at = position_,
                                     breaks = breaks_](store::Outcome outcome) mutable {
    if (breaks != breaks_) return request.done({});
    on_outcome(std::move(request), sent_at, std::move(outcome));
  });
}

void CheckedStore::on_outcome(Request request, const cluster::StorePosition& sent_at, store::Outcome outcome) {
  if (!unknown(outcome) && outcome.revision < sent_at.revision()) give_up();
  if (unknown(outcome) || given_up_) return request.done({.rejected = outcome.rejected});

  const bool has_read = !request.transaction.reads.empty() || request.transaction.conditions.empty();
  if (has_read) {
    const store::Entry* timeline = found(outcome, keys::kTimeline);
    if (!timeline || timeline->value != std::to_string(sent_at.timeline())) {
      // It changed nothing, so it can be sent again once the store has been checked.
      if (sent_at.timeline() == position_.timeline()) close();
      return send(std::move(request));
    }
    outcome.entries.pop_back();
  }
  if (has_read || committed(outcome)) saw(outcome.revision);
  request.done(std::move(outcome));
}

void CheckedStore::on_put(const store::Entry& entry) {
  if (entry.key == keys::kCluster && entry.revision > record_revision_) {
    announced_revision_ = entry.revision;
    close();
  }
  if (open_) return follower_->on_put(entry);
  held_events_.push_back({entry.key, [this, entry] { follower_->on_put(entry); }});
}

void CheckedStore::on_erase(const std::string& key, store::Revision revision) {
  if (key == keys::kCluster) give_up();
  if (open_) return follower_->on_erase(key, revision);
  held_events_.push_back({key, [this, key, revision] { follower_->on_erase(key, revision); }});
}

void CheckedStore::on_caught_up(store::Revision revision) {
  if (!open_) return held_events_.push_back({"", [this, revision] { on_caught_up(revision); }});
  caught_up_ = revision;
  saw(revision);
  follower_->on_caught_up(revision);
}

void CheckedStore::tick() {
  if (open_) return;
  alarm_.ring_within(kCheckEvery);
  for (size_t left = held_requests_.size(); left > 0 && held_requests_.front().expires <= timers_.now(); --left) {
    const auto done = std::move(held_requests_.front().done);
    held_requests_.pop_front();
    done({});
  }
  if (state_ != v1::Cluster::READY && timers_.now() > refused_at_ + kRefusalLasts) {
    state_ = v1::Cluster::READY;
    advice_.clear();
  }
  if (!given_up_) check({.reads = {{keys::kCluster}}}, /*replaces=*/0);
}

void CheckedStore::check(store::Transaction transaction, store::Revision replaces) {
  store_.commit(std::move(transaction), [this, replaces, closings = closings_](const store::Outcome& outcome) {
    if (!open_ && !given_up_ && closings == closings_ && !unknown(outcome)) on_checked(outcome, replaces);
  });
}

void CheckedStore::on_checked(const store::Outcome& outcome, store::Revision replaces) {
  const store::Entry* entry = found(outcome, keys::kCluster);
  const std::string& ours = options_.cluster.value;
  if (!entry) {
    return refuse(v1::Cluster::NOT_CREATED,
                  fmt::format("the store holds no cluster. If cluster {0} has ever run, mount the store's disks or run "
                              "`baton cluster restore`; if it is new, run `baton cluster create {0}`",
                              ours));
  }
  cluster::ClusterRecord record = parse_cluster_record(*entry);
  if (record.id() != ours || record.timelines().empty()) {
    return refuse(v1::Cluster::OTHER_CLUSTER,
                  fmt::format("the store holds cluster '{}', not '{}'; correct the controller's --store or "
                              "--cluster-id, or mount the right disks",
                              record.id(), ours));
  }
  if (record_revision_ != 0 && continuity(position_, record, outcome.revision) != Continuity::kKept) return give_up();
  state_ = v1::Cluster::READY;
  advice_.clear();
  const bool begins = needs_timeline_ && (replaces == 0 || replaces == entry->revision);
  if (begins && record.seal_key().empty()) record.set_seal_key(options_.seal_key);
  if (begins && is_confirmed_()) forget_timelines_before(position_.timeline(), record);
  if (begins && replaces == 0 && store_.skips_revisions()) {
    return check(begin_timeline_after(outcome.revision, std::move(record), entry->revision, random_()),
                 entry->revision);
  }
  // If the record has changed, this controller began a timeline, or lost the race to another, whose timeline serves as
  // well. If it has not, a controller that has had no break is still writing, so the timeline has no gap at its end.
  if (begins) {
    return check(begin_timeline(std::move(record), entry->revision, random_()), entry->revision);
  }
  if (entry->revision >= announced_revision_) open(std::move(record), entry->revision);
}

void CheckedStore::refuse(v1::Cluster::State state, std::string advice) {
  if (record_revision_ != 0) return give_up();
  state_ = state;
  refused_at_ = timers_.now();
  if (std::exchange(advice_, std::move(advice)) != advice_) observer_.on_note("wrong_store", options_.name, advice_);
}

void CheckedStore::give_up() {
  close();
  if (std::exchange(given_up_, true)) return;
  observer_.on_note("store_replaced", options_.name, "the store has lost writes; the controller starts again");
  observer_.on_store_replaced();
}

void CheckedStore::open(cluster::ClusterRecord record, store::Revision record_revision) {
  const store::Revision before = std::exchange(record_revision_, record_revision);
  record_ = std::move(record);
  position_.set_timeline(record_.timelines().rbegin()->id());
  position_.set_generation(record_.generation());
  *position_.mutable_earlier_generations() = record_.earlier_generations();
  saw(record_revision);
  open_ = true;
  needs_timeline_ = false;

  if (before == 0) store_.follow(prefix_, *this);
  if (before != record_revision) {
    for (const auto& listener : listeners_) listener();
  }
  for (const Event& event : std::exchange(held_events_, {})) event.deliver();
  for (Request& request : std::exchange(held_requests_, {})) send(std::move(request));
}

void CheckedStore::create(const v1::AuditEntry& call, std::function<void(bool)> done) {
  store::Transaction creation = create_cluster(options_.cluster, random_(), call, options_.seal_key);
  creation.conditions.push_back({keys::kRestoring});
  store_.commit(std::move(creation), [this, breaks = breaks_, done = std::move(done)](const store::Outcome& outcome) {
    if (committed(outcome)) observer_.on_note("cluster_created", options_.cluster.value, "");
    const bool answered = !unknown(outcome) && breaks == breaks_;
    // No record has revision 1, which is that of an empty store.
    if (answered && record_revision_ == 0) on_checked(outcome, /*replaces=*/committed(outcome) ? 1 : 0);
    done(answered);
  });
}

void CheckedStore::begin_generation(const std::string& host, const cluster::StorePosition& lost, uint64_t cluster_ms) {
  if (!open_ || std::exchange(beginning_generation_, true)) return;
  cluster::ClusterRecord record = without_generation(record_, cluster_ms);
  record.set_restored_steady_clock(options_.steady_clock);
  record.set_restored_steady_ms(to_ms(timers_.now().time_since_epoch()));
  // The lost history's own past too, or a host that was away during it could bring about yet another generation.
  std::set<uint64_t> earlier{lost.earlier_generations().begin(), lost.earlier_generations().end()};
  earlier.insert(lost.generation());
  earlier.insert(record.earlier_generations().begin(), record.earlier_generations().end());
  record.mutable_earlier_generations()->Assign(earlier.begin(), earlier.end());
  store_.commit(begin_timeline(std::move(record), record_revision_, random_()),
                [this, host](const store::Outcome& outcome) {
                  beginning_generation_ = false;
                  if (committed(outcome))
                    observer_.on_note("store_rolled_back", host, "it has seen writes that the store lacks");
                  close();
                });
}

}  // namespace baton::control
