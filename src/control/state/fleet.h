// The controller's mirror of the store, with the indexes that make cost follow change.
// It may lag, so whatever is decided from it is written by compare-and-swap.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "baton/control.pb.h"
#include "control/state/resources.h"
#include "control/state/rollouts.h"
#include "store/slices.h"
#include "store/store.h"

namespace baton::control {

using store::Revision;
using Names = std::set<std::string>;

struct ByName {
  using is_transparent = void;  // NOLINT(readability-identifier-naming)
  bool operator()(const auto* left, const auto* right) const { return left->name < right->name; }
  bool operator()(const auto* left, const std::string& right) const { return left->name < right; }
  bool operator()(const std::string& left, const auto* right) const { return left < right->name; }
};

struct Host;

// Equal for VMs that have the same devices in the same proportions, whatever their size.
using Likeness = Id<struct LikenessTag, uint64_t>;

struct Vm {
  std::string name;
  cluster::VmRecord record;
  Revision revision = 0;
  // Since this one, the record has changed only by its owner's reports that the same process runs.
  Revision same_since = 0;
  Bytes size;
  Resources resources;
  Likeness likeness;
  // For a deleted VM that no host owns any more, a nameless host that is not in the fleet and is never up.
  const Host* owner = nullptr;
};

struct Cordon {
  std::string name;
  cluster::CordonRecord record;
  Revision revision = 0;
  Names hosts;
  // Those of them that match its selector, and that its record does not name yet.
  Names joined;

  const v1::Cordon& stored() const { return record.cordon(); }
};

// What a rollout has yet to do with a host. The lowest is the best to put a VM on.
enum class Maintenance : uint8_t {
  kNone,
  // A rollout is under way, and has nothing more to do with this host.
  kSettled,
  // The same, and it holds its share of its pool's load. Only placement tells these two apart.
  kFilled,
  // It was reported done, but its agent has not answered since.
  kUnconfirmed,
  // It has yet to be begun, so a VM that is put there will have to move again.
  kAwaited,
};

// It stays in the mirror even once it is removed. It may be known from a VM's record before its own arrives.
struct Host {
  std::string name;
  cluster::HostRecord record;
  Revision revision = 0;
  cluster::UnrecordedCopies unrecorded;
  Revision unrecorded_revision = 0;
  store::Entry booking;
  // The revision at which `booking` took its present value.
  Revision booked_since = 0;
  std::set<const Cordon*, ByName> cordons;
  // The newest revision at which the mirror saw it gain a cordon.
  Revision cordoned_at = 0;
  // Each VM whose record names it takes resources. `unsettled` is the part that may be given up.
  std::set<const Vm*, ByName> vms;
  uint32_t owned = 0;
  Resources taken;
  Resources unsettled;
  // How many attempts it has stopped being the source of, since this controller started.
  uint64_t attempts_ended = 0;
  // It has reported its copies in this generation, or was fenced in it. Otherwise it may hold any VM, and is not up.
  bool accounted_for = false;
  Maintenance maintenance = Maintenance::kNone;

  const v1::HostSpec& spec() const { return record.spec(); }
  bool registered() const { return revision != 0; }
  // A placement that was under way may still have given it a VM, and a fenced voter is removed with those that have no
  // room.
  bool retired() const { return record.removed() && vms.empty(); }
  bool in_service() const { return registered() && !record.fenced() && !record.removed(); }
  bool cordoned() const { return !cordons.empty(); }
  bool up() const { return registered() && !record.fenced() && !record.unreachable(); }
};

struct Migration {
  std::string name;
  cluster::MigrationRecord record;
  Revision revision = 0;

  const v1::Migration& stored() const { return record.migration(); }
};

struct Drain {
  std::string name;
  cluster::DrainRecord record;
  Revision revision = 0;
  Names hosts;

  const v1::Drain& stored() const { return record.drain(); }
};

// What operators have set for a host's link or a rack's uplink.
struct StoredBandwidth {
  std::string name;
  v1::Bandwidth record;
  Revision revision = 0;
};
using BandwidthTable = std::map<std::string, StoredBandwidth>;

struct Receipt {
  std::string name;
  cluster::Receipt record;
  Revision revision = 0;
};

struct Revocation {
  std::string name;
  v1::Revocation record;
  Revision revision = 0;
};

struct Member {
  std::string name;
  cluster::MemberRecord record;
  Revision revision = 0;
};

inline bool is_finished(const v1::Migration& migration) {
  return migration.state() >= v1::Migration::COMPLETED;
}

// With its state, or without.
inline bool has_moved(const v1::Migration& migration) {
  return migration.state() == v1::Migration::COMPLETED || migration.state() == v1::Migration::RELOCATED;
}

inline bool is_over(const v1::Drain& drain) {
  return drain.state() != v1::Drain::RUNNING && drain.state() != v1::Drain::PAUSED;
}

inline bool has_cordon(const Host& host, const std::string& name) {
  return std::ranges::count(host.cordons, name, &Cordon::name) > 0;
}

// Each host that the record names, once.
std::vector<std::string> hosts_named(const cluster::VmRecord& record);

template <typename Value>
const Value* find(const std::map<std::string, Value>& table, const std::string& name) {
  const auto found = table.find(name);
  return found == table.end() ? nullptr : &found->second;
}

// In a large fleet a search of a std::map misses the cache at nearly every level. The keys are the map's own.
template <typename Row>
using Hashed = std::unordered_map<std::string_view, Row*>;

template <typename Row>
Row* find_in(const Hashed<Row>& rows, const std::string& name) {
  const auto found = rows.find(name);
  return found == rows.end() ? nullptr : found->second;
}

// Names, grouped by another name.
class Index {
 public:
  Index() = default;
  Index(Index&&) = default;
  Index& operator=(Index&&) = default;

  const Names& operator[](const std::string& group) const;
  const std::map<std::string, Names>& groups() const { return groups_; }
  void set(const std::string& group, const std::string& name, bool member);

 private:
  std::map<std::string, Names> groups_;
  Hashed<Names> hashed_;
};

class Fleet : public store::Store::Follower {
 public:
  // A listener only takes note, and acts from an alarm: the rest of a transaction may not have arrived yet.
  class Listener {
   public:
    virtual ~Listener() = default;
    // Its record changed, or it gained or lost a cordon.
    virtual void on_host(const Host& /*host*/) {}
    // What it holds changed, or whether it awaits maintenance.
    virtual void on_host_load(const Host& /*host*/) {}
    // `before` is empty for a new VM, and `vm` is null for one that is gone.
    virtual void on_vm(const cluster::VmRecord& /*before*/, const Vm* /*vm*/, Revision /*revision*/) {}
    virtual void on_migration(const Migration& /*migration*/) {}
    virtual void on_migration_expired(const std::string& /*name*/) {}
    virtual void on_drain(const Drain& /*drain*/) {}
    virtual void on_rollout() {}
    virtual void on_rollout_step(const Host& /*host*/) {}
    // An operator changed a link's or an uplink's capacity or cap. A drain's cap comes with on_drain.
    virtual void on_bandwidth() {}
    virtual void on_member(const Member& /*member*/) {}
    virtual void on_clock(const cluster::ClockReading& /*reading*/) {}
    virtual void on_revocations() {}
    virtual void on_quorum() {}
    // For the records that others keep the tables of. A null `value` erases. It may be told of one twice, or late.
    virtual void on_other_record(const std::string& /*key*/, const std::string* /*value*/, Revision /*revision*/) {}
    virtual void on_caught_up() {}
  };
  // By the order of a moment, so oldest first.
  using Timeline = std::set<std::pair<uint64_t, std::string>>;

  // The controller's monotonic clock.
  std::function<Time()> local_now = [] { return Time{}; };

  void add_listener(Listener& listener) { listeners_.push_back(&listener); }

  // Before the first entry.
  // `began` is 0 for the first.
  void set_generation(uint64_t generation, Revision began) {
    generation_ = generation;
    generation_began_ = began;
  }
  void on_put(const store::Entry& entry) override;
  void on_erase(const std::string& key, Revision revision) override;
  void on_caught_up(Revision revision) override;
  // Takes in what one of this controller's transactions found at `as_of`, without waiting for the watch.
  void absorb(const store::Entry& entry, Revision as_of);

  bool ready() const { return ready_; }
  Revision caught_up() const { return caught_up_; }
  const store::KeySample& key_sample() const { return key_sample_; }
  // The newest change that a client or a host could have been shown.
  Revision shown() const { return shown_; }
  // For a new moment: the newest revision here, and then the low bits of `counter` to tell apart those that share it.
  uint64_t next_order(uint64_t counter) const;
  // Whether the moment was made by a controller that had seen that revision, and so was stored later.
  bool is_after(const cluster::Moment& moment, Revision revision) const;

  // Null if there is none.
  const Host* host(const std::string& name) const;
  const Vm* vm(const std::string& name) const { return find_in(hashed_vms_, name); }
  const Migration* migration(const std::string& name) const { return find_in(hashed_migrations_, name); }
  const Drain* drain(const std::string& name) const { return find_in(hashed_drains_, name); }
  const Cordon* cordon(const std::string& name) const { return find(cordons_, name); }
  const Rollout* rollout(const std::string& name) const;

  // The stored ProgressBoard. A migration or a drain that is not on it has 0.
  const std::map<std::string, double>& progress() const { return progress_; }
  Revision progress_revision() const { return progress_revision_; }
  double percent_done(const std::string& name) const;

  const std::map<std::string, Host>& hosts() const { return hosts_; }
  const std::map<std::string, Vm>& vms() const { return vms_; }
  const std::map<std::string, Migration>& migrations() const { return migrations_; }
  const std::map<std::string, Drain>& drains() const { return drains_; }
  const std::map<std::string, Cordon>& cordons() const { return cordons_; }
  const std::map<std::string, Rollout>& rollouts() const { return rollouts_; }
  const std::map<std::string, Receipt>& receipts() const { return receipts_; }
  const std::map<std::string, Revocation>& revocations() const { return revocations_; }
  // The revision of each key under keys::kLifted.
  const std::map<std::string, Revision>& lifted() const { return lifted_; }
  const std::map<std::string, Member>& members() const { return members_; }
  const store::Entry& planner() const { return planner_; }
  // Makes a transaction fail if the mirror lacks a cordon of racks, of labels or of many hosts. Other cordons write
  // their hosts' bookings. See also keep_off_unseen_cordons() in placement/booking.h.
  store::Condition no_new_cordons() const;
  // The value of keys::kNewestCordon, once the watch has brought all that came before that value. Otherwise empty.
  std::string_view newest_cordon() const;
  // The same for the receipts of calls that wrote this key, which is one of keys::kTopic.
  store::Condition no_new_decisions(const std::string& key) const;

  // Bytes a second on the wire, each way; 0 if unset. A link's capacity is the operator's, or else the host's own.
  Rate link_capacity(const Host& host) const;
  Rate host_cap(const Host& host) const;
  Rate uplink_capacity(const std::string& rack) const;
  Rate rack_cap(const std::string& rack) const;
  // Its own, or its part of its rollout's.
  Rate drain_cap(const Drain& drain) const;
  const BandwidthTable& links() const { return links_; }
  const BandwidthTable& uplinks() const { return uplinks_; }

  // The hosts of each, by its name.
  const std::map<std::string, Names>& racks() const { return hosts_by_rack_.groups(); }
  const Names& hosts_in_rack(const std::string& rack) const { return hosts_by_rack_[rack]; }
  // Those that carry the rarest of the selector's labels. It must have some.
  const Names& hosts_that_may_match(const v1::HostSelector& selector) const;
  // Unreachable, fenced or removed.
  const Names& hosts_not_up() const { return not_up_; }
  const Names& unreachable_hosts() const { return unreachable_; }
  const std::set<const Host*, ByName>& cordoned_hosts() const { return cordoned_; }
  const Names& cordons_with_joined_hosts() const { return with_joined_hosts_; }
  const Names& fenced_hosts() const { return fenced_; }
  // Those that have failed to start, and have not run since.
  const Names& unstartable_vms() const { return unstartable_; }
  // Those that ask for notice, or have a window.
  const std::set<const Vm*, ByName>& scheduled_vms() const { return scheduled_; }
  // Those that are being deleted, or have leftovers.
  const Names& untidy_vms() const { return untidy_; }
  // By the VMs whose records name the host, and by the other copies that it lists.
  Resources used_on(const Host& host) const;
  size_t removed_hosts() const { return removed_.size(); }
  // Those that are neither accounted for nor removed.
  const Names& unaccounted_hosts() const { return unaccounted_; }
  // Those whose stored list of unrecorded copies lacks some. It may be of an earlier generation.
  const Names& lists_cut_short() const { return lists_cut_short_; }
  // Empty if the store's is of another generation.
  const cluster::QuorumRecord& quorum() const { return quorum_; }
  Revision quorum_revision() const { return quorum_revision_; }
  // The VMs of this generation that need the voters to witness their records (quorum.h), by those records' revisions.
  const std::set<std::pair<Revision, std::string>>& vms_to_witness() const { return to_witness_; }
  // How many VMs' records are of that generation; and how many were found to be missing in it.
  size_t vms_of(uint64_t generation) const { return count_in(vms_by_generation_, generation); }
  size_t vms_missing_in(uint64_t generation) const { return count_in(vms_by_missing_in_, generation); }
  // For each name, the hosts whose lists of unrecorded copies have it. See unrecorded.h.
  const Index& hosts_by_unrecorded_vm() const { return hosts_by_unrecorded_vm_; }
  const Names& vms_in_group(const std::string& group) const { return vms_by_group_[group]; }
  // As qemu::addresses_of() spells it.
  const Names& vms_with_address(const std::string& address) const { return vms_by_address_[address]; }
  const Names& migrations_of_vm(const std::string& vm) const { return migrations_by_vm_[vm]; }
  const Names& migrations_of_host(const std::string& host) const { return migrations_by_host_[host]; }
  const Names& migrations_of_drain(const std::string& drain) const { return migrations_by_drain_[drain]; }
  const Names& unfinished_drains() const { return unfinished_drains_; }
  const Names& incomplete_drains() const { return incomplete_drains_; }
  const Names& unfinished_migrations() const { return unfinished_; }
  size_t running_migrations() const { return running_; }
  bool is_dropped_by_its_drain(const v1::Migration& migration) const {
    const Drain* its = drain(migration.drain());
    if (its && its->record.out_of_time()) return true;
    return its && (its->stored().state() == v1::Drain::CANCELLED || !its->hosts.contains(migration.source()));
  }
  const Timeline& finished_migrations() const { return finished_; }
  // Those of calls that took effect, and those of the others.
  const Timeline& receipts_by_age() const { return receipts_by_age_; }
  const Timeline& refusals_by_age() const { return refusals_by_age_; }
  // That of the latest call to decide the subject with this hash, or null. See Calls::Subjects.
  const Receipt* last_decision_on(uint64_t subject) const;

 private:
  using Counts = std::map<uint64_t, size_t>;

  static size_t count_in(const Counts& counts, uint64_t key) { return counts.contains(key) ? counts.at(key) : 0; }
  void put(const store::Entry& entry);
  // A null `value` erases.
  void apply(const std::string& key, const std::string* value, Revision revision);
  void apply_host(const std::string& name, const std::string* value, Revision revision);
  void apply_vm(const std::string& name, const std::string* value, Revision revision);
  // An earlier version wrote none. One of an earlier generation gets a number that stands for any.
  void supply_generation(auto& entry) const {
    if (entry.record.generation() == 0)
      entry.record.set_generation(entry.revision > generation_began_ ? generation_ : 1);
  }
  void apply_migration(const std::string& name, const std::string* value, Revision revision);
  void apply_drain(const std::string& name, const std::string* value, Revision revision);
  void apply_cordon(const std::string& name, const std::string* value, Revision revision);
  void index(const Cordon& cordon, bool present);
  void match_cordons(Host& host);
  void set_cordon(Host& host, const Cordon& cordon, Revision revision);
  void apply_rollout(const std::string& name, const std::string* value, Revision revision);
  void apply_rollout_step(const std::string& path, const std::string* value, Revision revision);
  // Returns whether `maintenance` has changed.
  bool match_rollouts(Host& host);
  void apply_receipt(const std::string& name, const std::string* value, Revision revision);
  void apply_revocation(const std::string& name, const std::string* value, Revision revision);
  void apply_member(const std::string& name, const std::string* value, Revision revision);
  void stay_after(const cluster::Moment& moment, Revision stored_at);
  void apply_clock(const std::string* value, Revision revision);
  void apply_quorum(const std::string& value, Revision revision);
  void apply_bandwidth(BandwidthTable& table, const std::string& name, const std::string* value, Revision revision);
  void apply_unrecorded(Host& host, const std::string& value, Revision revision);
  void apply_progress(const std::string& value, Revision revision);
  static void apply_booking(Host& host, store::Entry booking);
  void index(const Host& host, bool present);
  void index(const Vm& vm, bool present);
  void index(const Migration& migration, bool present);
  void index(const Receipt& receipt, bool present);
  Host& host_entry(const std::string& name);

  std::vector<Listener*> listeners_;
  uint64_t generation_ = 0;
  Revision generation_began_ = 0;
  bool ready_ = false;
  Revision caught_up_ = 0;
  Revision shown_ = 0;
  // Added to revisions in the orders of moments. It is 0 unless records have come from a store with higher revisions.
  Revision order_offset_ = 0;
  // Erasures that the watch has yet to reach, so that it cannot bring a key back.
  std::map<std::string, Revision> erased_;
  // Keys that only an outcome has brought. One that the watch passes without delivering was erased while the watch
  // was down, and nothing else will ever say so.
  std::map<std::string, Revision> unwatched_;
  store::KeySample key_sample_;

  std::map<std::string, Host> hosts_;
  std::map<std::string, Vm> vms_;
  Hashed<Host> hashed_hosts_;
  Hashed<Vm> hashed_vms_;
  std::map<std::string, Migration> migrations_;
  std::map<std::string, Drain> drains_;
  Hashed<Migration> hashed_migrations_;
  Hashed<Drain> hashed_drains_;
  std::map<std::string, Rollout> rollouts_;
  // Of rollouts and their steps.
  size_t rollout_records_ = 0;
  // The start or the end of a rollout may change `maintenance` for the whole fleet. That is only a preference,
  // so listeners hear of a few of these hosts at a time.
  std::vector<const Host*> unannounced_;
  BandwidthTable links_;
  BandwidthTable uplinks_;
  std::map<std::string, Cordon> cordons_;
  std::map<std::string, Receipt> receipts_;
  std::map<std::string, Revocation> revocations_;
  std::map<std::string, Revision> lifted_;
  std::map<std::string, Member> members_;
  std::map<std::string, double> progress_;
  Revision progress_revision_ = 0;
  store::Entry planner_;
  store::Entry newest_cordon_;
  // The revision at which it was first seen to have its value.
  Revision newest_cordon_since_ = 0;
  std::map<std::string, Revision> topics_;
  Revision newest_reading_ = 0;
  cluster::QuorumRecord quorum_;
  Revision quorum_revision_ = 0;

  Index hosts_by_rack_;
  // By "key=value".
  Index hosts_by_label_;
  Names not_up_;
  Names unreachable_;
  Names fenced_;
  std::set<const Host*, ByName> cordoned_;
  // Those that have a selector, by each of its racks.
  Index cordons_by_rack_;
  Names with_joined_hosts_;
  Names removed_;
  Names lists_cut_short_;
  Names unaccounted_;
  std::set<std::pair<Revision, std::string>> to_witness_;
  Names unstartable_;
  std::set<const Vm*, ByName> scheduled_;
  Names untidy_;
  Counts vms_by_generation_;
  Counts vms_by_missing_in_;
  Index hosts_by_unrecorded_vm_;
  Index vms_by_group_;
  Index vms_by_address_;
  Index migrations_by_vm_;
  Index migrations_by_host_;
  Index migrations_by_drain_;
  Names unfinished_drains_;
  Names incomplete_drains_;
  Names unfinished_;
  size_t running_ = 0;
  Timeline finished_;
  Timeline receipts_by_age_;
  Timeline refusals_by_age_;
  // A subject's hash, and the revision and name of a receipt that decided it.
  std::set<std::tuple<uint64_t, Revision, std::string>> decisions_;
};

bool carries_labels(const Host& host, const v1::HostSelector& selector);
inline bool has_only_labels(const v1::HostSelector& selector) {
  return selector.hosts().empty() && selector.racks().empty() && !selector.labels().empty();
}
// An empty selector matches no host.
Names matching_hosts(const v1::HostSelector& selector, const Fleet& fleet);

}  // namespace baton::control
