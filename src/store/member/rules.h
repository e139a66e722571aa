// What a member should do next, given what the others report. No I/O. README.md says why these rules are safe.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/units.h"
#include "baton/store_member.pb.h"
#include "store/member/key_digests.h"

namespace baton::member {

// One place for each other member, empty if it did not answer.
using Survey = std::vector<std::optional<Report>>;

// Why a waiting member may not found the store from its disk.
enum class Obstacle {
  kNone,
  // Some member does not answer, or is running etcd.
  kNotAllWaiting,
  // No disk has a log, and no operator has created a store.
  kNotCreated,
  // Its disk belongs to one cluster, and the store, or a majority of the disks, to another.
  kForeignDisk,
  // Only a minority have a usable disk of this cluster, so confirmed writes may be missing from all of those.
  kTooFewDisks,
  // A member that is unfit or damaged has committed entries that the best of the other logs lacks.
  kBestLogUnusable,
  // It is unfit or damaged, or another member has a better log.
  kNotTheBest,
  // Alone, its etcd would raise the store to its own release for good, and too few of the others could join that.
  kEtcdTooNew,
};
Obstacle obstacle_to_founding(const Report& self, const Survey& others);

inline bool should_found(const Report& self, const Survey& others) {
  return obstacle_to_founding(self, others) == Obstacle::kNone;
}

// For a waiting member: whether the other disks show that its database, which has these keys, is damaged. It takes one
// of them if this copy was never compared, or has outrun its count and none agrees. Otherwise it takes a majority.
bool is_contradicted(const Report& self, const KeyDigests& keys, const Survey& others);

// For a waiting member: whether to compare its disk as it will be with all of its log, and not only the part that it
// knows to be committed. A copy that is in doubt may have lost the write of a later entry.
bool compares_whole_log(const Report& self, const Survey& others);

// For a member that would found the store: whether its copy was never compared or has outrun its count, and the other
// disks do not show it to be right. It then waits. To pass it over could lose a write that only it has.
bool lacks_witness(const Report& self, const KeyDigests& keys, const Survey& others);

// For a joiner that finds no member serving: whether old copies, which are at rest, show that its new one is right.
// `self` and `old_copy` are of the one that it has kept.
bool is_borne_out(const Report& self, const KeyDigests& old_copy, const KeyDigests& new_copy, const Survey& others);

// Whether a disk's id, which is CLUSTER-ID/RANDOM, names some other cluster. One that names none may be any cluster's.
bool names_another_cluster(const std::string& disk_id, const std::string& configured_id);

// Each founding has a range of terms to itself, above those of all before it. Far fewer elections happen in one.
inline constexpr uint64_t kTermsPerFounding = 1'000'000;
// One that accepts a loss cannot ask the lost disks how far they had got, so it skips a million foundings.
inline constexpr uint64_t kTermsPerLoss = 1'000'000 * kTermsPerFounding;

// Each accepted loss begins a branch of the store's history. Terms do not say which of two branches is the later.
constexpr uint64_t branch_of(uint64_t term) {
  return term / kTermsPerLoss;
}

// The term that a founder starts from.
uint64_t founding_term(const Report& self, const Survey& others);
// What a founder adds to its `replaced_terms`. None unless it accepts a loss, beside a disk that may not store its
// term.
std::set<uint64_t> terms_to_replace(const Report& self, const Survey& others);
// For a waiting member: the term of a founder that it must store before that one can start. 0: none.
uint64_t term_to_store(const Report& self, const Survey& others);
// Whether so many disks have stored the founder's term that every later founder will hear of it.
bool term_is_stored(const Report& founder, const Survey& others);

// For a serving member. Until this holds, what a founder has committed may be on a minority of the disks.
bool majority_serves(const Report& self, const Survey& others);
// Whether each that answers could join through a member that is on a spare port.
bool all_know_spare_ports(const Survey& others);
// For a member that serves there, once the store has enough members: whether a restart would now upset no joiner.
bool may_restart_to_open(const Report& self, const Survey& others);
// For a member that has restarted etcd with its identity, and is slow to serve: whether to start over can help. It can
// if the others are a quorum that it could join anew, or if none of them serves, so that no copy can be compared.
bool may_give_up_identity(const Survey& others);
// For a leader with too few members to let clients in: whether to list absent ones, so that it has enough.
bool should_list_absent(const Report& self, const Survey& others);
// For a serving member: whether a majority would serve without the revoked ones, and nobody is changing the members.
inline bool may_remove_revoked(const Report& self, const Survey& others) {
  return should_list_absent(self, others);
}

// A founder says that it is one, and then looks again. Of two that do so at once, at least one sees the other.
bool unchanged(const Survey& before, const Survey& after);

// For a waiting member: which other to join through, if it is time to. `waited` is how long there has been one.
std::optional<size_t> join_through(const Report& self, const Survey& others, Duration waited);

// For a waiting member: whether it knows that no other serves, given whether it knew that before. It must not join
// then: joiners that cannot compare their copies give up in turns, and the store would never be founded.
bool none_serves(const Survey& others, bool none_served);

// For a serving member whose etcd applies nothing: whether to stop it. A joiner's etcd may take the list of members
// from it, and exits if that is old. Never unless a majority serves without it.
bool holds_up_a_joiner(const Report& self, const Survey& others);

// Whether the store serves, and its members have taken this address out of their --members. Its vote would make a
// quorum that a later founder does not count.
bool is_taken_out(const std::string& address, const Survey& others);

bool any_has_leader(const Survey& others);

// For a waiting member: whether the others may serve without it. Of those that do not answer, `stopped` are known not
// to run. The rest may only be out of its reach.
bool others_may_serve(const Survey& others, size_t stopped);

// For a running member, when none has had a leader for `leaderless`: whether to stop, so that the store can be founded
// anew. Stopping is always safe, but only helps if every member can take part.
bool should_stop(const Report& self, const Survey& others, Duration leaderless);

// Clients are let in only when a quorum of the present members is as large as a quorum of them all.
constexpr bool redundant_enough(size_t present, size_t all) {
  return present != 0 && present / 2 >= all / 2;
}

}  // namespace baton::member
