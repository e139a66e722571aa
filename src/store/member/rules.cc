// When a member founds, joins or stops, and how patient it is with the others.
#include "store/member/rules.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "store/member/write_ahead_log.h"

namespace baton::member {
namespace {

// How long a member waits for each one that is ahead of it in line.
constexpr Duration kTurnPatience = 3s;
// Enough for several elections.
constexpr Duration kElectionPatience = 4s;
// A new member may be the vote that the others lack, and etcd is slow to start on a busy machine.
constexpr Duration kJoinPatience = 15s;
// No disk reads a term of a branch much beyond this.
constexpr uint64_t kLastBranch = 4'000'000;
// An accepted loss skips up to this share of the branches that are left, which leaves room for over a hundred more.
constexpr uint64_t kShareOfBranchesSkipped = 4;
constexpr uint64_t kFewestBranchesToChooseFrom = 1000;

size_t count(const Survey& others, Report::State state) {
  return std::ranges::count_if(others, [&](const auto& other) { return other && other->state() == state; });
}

bool has_leader(const std::optional<Report>& other) {
  return other && other->has_leader();
}

Position position_of(const Report& member) {
  return {member.last_term(), member.last_index()};
}

bool has_log(const Report& member) {
  return position_of(member) != Position{};
}

bool outranks(const Report& one, const Report& other) {
  if (position_of(one) != position_of(other)) return position_of(one) > position_of(other);
  return std::tuple{one.uncompared(), one.etcd_release(), one.name()} <
         std::tuple{other.uncompared(), other.etcd_release(), other.name()};
}

// A disk with no log has nothing to lose, so it may become any cluster's.
bool is_foreign(const Report& member, const std::string& cluster_id) {
  return has_log(member) && member.cluster_id() != cluster_id;
}

template <typename Test>
size_t count_all(const Report& self, const Survey& others, Test test) {
  return test(self) + std::ranges::count_if(others, [&](const auto& other) { return other && test(*other); });
}

bool is_outnumbered(const Report& self, const Survey& others) {
  return std::ranges::any_of(others, [&](const auto& other) {
    if (!other || !is_foreign(self, other->cluster_id())) return false;
    const auto is_theirs = [&](const Report& each) {
      return each.cluster_id() == other->cluster_id() && !each.unfit();
    };
    return other->has_leader() || (has_log(*other) && 2 * count_all(self, others, is_theirs) > others.size() + 1);
  });
}

// A member whose etcd has been failing goes last. Were it to join a lone founder and fail, the quorum would be lost.
bool is_ahead_in_line(const Report& other, const Report& self, const std::string& cluster_id) {
  if (other.state() != Report::WAITING) return other.state() == Report::JOINING;
  return !other.unfit() && !is_foreign(other, cluster_id) &&
         std::pair{other.failures(), other.name()} < std::pair{self.failures(), self.name()};
}

// Whether the disk vouches that it has confirmed no write which the founder lacks. A damaged one cannot take the
// founder's place, so it vouches only for a log that is as good as its own.
bool vouches_for(const Report& founder, const Report& member) {
  if (member.cluster_id() != founder.cluster_id() || member.unfit() || !has_log(member)) return false;
  if (member.incomplete() || member.log_is_cut()) return false;
  return !member.damaged() || position_of(member) <= position_of(founder);
}

size_t count_vouching(const Report& self, const Survey& others) {
  return count_all(self, others, [&](const Report& each) { return vouches_for(self, each); });
}

bool knows_more(const Report& member, const Report& founder) {
  return member.cluster_id() == founder.cluster_id() && outranks(member, founder) &&
         member.commit_index() > founder.last_index();
}

// Members that were left out of this one's --members may still be serving, unless they are a minority. So this is a
// majority of the members that the disks last served with: of their median, since one disk's number may be corrupt.
size_t majority_of(const Report& self, const Survey& others) {
  std::vector<size_t> counts;
  if (self.member_count() != 0) counts.push_back(self.member_count());
  for (const auto& other : others) {
    if (other && other->cluster_id() == self.cluster_id() && other->member_count() != 0) {
      counts.push_back(other->member_count());
    }
  }
  std::ranges::sort(counts);
  return std::max(others.size() + 1, counts.empty() ? 0 : counts[(counts.size() - 1) / 2]) / 2 + 1;
}

uint64_t highest_term(const Report& member) {
  return std::max(member.last_term(), member.founding_term());
}

// A term that was only announced may be chosen again, so it says no more than which branch the disk is on.
uint64_t used_term(const Report& member) {
  const uint64_t highest = highest_term(member);
  return branch_of(highest) == branch_of(member.last_term()) ? member.last_term() : highest;
}

// A majority of the disks cannot all be old, so the branch that they are on is the one in use. The exception is disks
// that an accepted loss has replaced, and that have founded nothing since: one may only lag, and the rest be old.
std::optional<uint64_t> branch_in_use(const Report& self, const Survey& others) {
  std::vector<Report> disks = {self};
  for (const auto& other : others) {
    if (other && other->cluster_id() == self.cluster_id()) disks.push_back(*other);
  }
  const auto is_replaced = [&](uint64_t term) {
    const auto covers = [&](uint64_t replaced) {
      return branch_of(replaced) == branch_of(term) && term / kTermsPerFounding <= replaced / kTermsPerFounding;
    };
    return std::ranges::any_of(disks,
                               [&](const Report& each) { return std::ranges::any_of(each.replaced_terms(), covers); });
  };
  for (const Report& disk : disks) {
    const uint64_t branch = branch_of(highest_term(disk));
    const auto is_on_it = [&](const Report& each) {
      return has_log(each) && !each.incomplete() && branch_of(highest_term(each)) == branch;
    };
    const size_t on_it = std::ranges::count_if(disks, is_on_it);
    if (is_on_it(disk) && !is_replaced(used_term(disk)) && on_it >= majority_of(self, others)) return branch;
  }
  return std::nullopt;
}

// What a garbled log may have lost is on another disk, unless that one is lost. If none is, the power cut explains it.
// To pass over a longer log, since its disk cannot found, is to lose it.
bool no_disk_is_lost(const Report& self, const Survey& others, bool any_damaged) {
  const auto is_there = [&](const Report& each) {
    const bool cannot_found = each.unfit() || each.damaged() || (any_damaged && each.uncompared());
    if (cannot_found && position_of(each) > position_of(self)) return false;
    return each.cluster_id() == self.cluster_id() && has_log(each) && !each.incomplete() && !each.log_is_cut();
  };
  return !others.empty() && count_all(self, others, is_there) == others.size() + 1;
}

bool is_allowed(const Report& self, const Survey& others) {
  const auto allows = [&](const Report& each) {
    return each.cluster_id() == self.cluster_id() && each.founding_allowed();
  };
  return count_all(self, others, allows) > 0;
}

// A disk of an abandoned branch would outrank the one in use if its terms are higher, so it counts as empty.
// An uncompared copy may have come from a member that is damaged, so while there is one it counts as damaged too.
// If that leaves no sound disk, an accepted loss lets any found whose database has no known fault.
std::pair<Report, Survey> as_counted(Report self, Survey others) {
  const uint64_t in_use = branch_in_use(self, others).value_or(UINT64_MAX);
  const auto is_damaged = [&](const Report& each) { return each.damaged() && each.cluster_id() == self.cluster_id(); };
  const bool any_damaged = count_all(self, others, is_damaged) > 0;
  const auto is_sound = [&](const Report& each) {
    return each.cluster_id() == self.cluster_id() && has_log(each) && branch_of(each.last_term()) <= in_use &&
           !each.incomplete() && !each.unfit() && !each.damaged() && !each.uncompared();
  };
  const bool is_last_resort = is_allowed(self, others) && count_all(self, others, is_sound) == 0;
  const bool garbled_logs_vouch = no_disk_is_lost(self, others, any_damaged);
  // All must rank the disks alike, and a member of 0.3.0 does so without releases.
  const bool all_name_a_release =
      count_all(self, others, [](const Report& each) { return each.etcd_release() == 0; }) == 0;
  const auto discount = [&](Report& member) {
    if (!all_name_a_release) member.clear_etcd_release();
    if (any_damaged && member.uncompared() && !is_last_resort) member.set_damaged(true);
    if (member.only_log_is_damaged() && is_last_resort) member.set_damaged(false);
    if (member.log_is_garbled() && !garbled_logs_vouch) member.set_log_is_cut(true);
    if (branch_of(member.founding_term()) > in_use) member.clear_founding_term();
    if (branch_of(member.last_term()) <= in_use) return;
    member.clear_last_term();
    member.clear_last_index();
    member.clear_commit_index();
    member.clear_founding_allowed();
  };
  discount(self);
  for (auto& other : others) {
    if (other && !is_foreign(*other, self.cluster_id())) discount(*other);
  }
  return {self, others};
}

// Of every disk that is not foreign.
std::set<uint64_t> highest_terms(const Report& self, const Survey& others) {
  std::set<uint64_t> terms = {highest_term(self)};
  for (const auto& other : others) {
    if (other && !is_foreign(*other, self.cluster_id())) terms.insert(highest_term(*other));
  }
  return terms;
}

bool accepts_loss(const Report& self, const Survey& others) {
  const bool passes_over = count_all(self, others, [&](const Report& each) { return knows_more(each, self); }) > 0;
  return has_log(self) && (passes_over || count_vouching(self, others) < majority_of(self, others));
}

// Two stores that were founded apart must not take each other's copies for their own past. So each member has branches
// that no other uses, and takes one of those at random.
uint64_t branch_after(uint64_t branch, const Report& self, const Survey& others) {
  const uint64_t members = others.size() + 1;
  const uint64_t place = count_all(self, others, [&](const Report& each) { return each.name() < self.name(); });
  const uint64_t room = (kLastBranch - std::min(branch, kLastBranch)) / kShareOfBranchesSkipped;
  const uint64_t choices = std::max(room / members, kFewestBranchesToChooseFrom);
  return (branch / members + 1 + self.stint() % choices) * members + place;
}

bool has_same_keys(const Report& disk, const std::string& cluster_id, const KeyDigests& copy) {
  return disk.cluster_id() == cluster_id && !disk.damaged() && copy.at(disk.keys().revision()) == disk.keys().hash();
}

bool is_same_founding(uint64_t term, uint64_t other_term) {
  return term / kTermsPerFounding == other_term / kTermsPerFounding;
}

// A member of 0.3.0 reports only the keys of a disk that is at rest, as far as it has taken in its log.
LogEnd log_end_of(const Report& disk) {
  if (disk.has_log_end() || disk.state() != Report::WAITING || disk.damaged() || disk.uncompared())
    return disk.log_end();
  LogEnd end;
  end.set_term(disk.last_term());
  end.set_index(disk.last_index());
  if (disk.keys().next_write() == 0 && disk.keys().newest_revision() <= disk.keys().revision()) {
    end.set_revision(disk.keys().revision());
    end.set_hash(disk.keys().hash());
  }
  return end;
}

// Whether the disk has taken in every write of the snapshot that the copy began with, and agrees with the copy.
bool covers_snapshot(const Report& disk, const std::string& cluster_id, const KeyDigests& copy) {
  if (!copy.before_log || disk.uncompared() || !has_same_keys(disk, cluster_id, copy)) return false;
  const KeyDigest& digest = disk.keys();
  const uint64_t index = copy.before_log->index;
  // Only within one founding does an index always stand for the same entry.
  return is_same_founding(disk.last_term(), copy.before_log->term) &&
         (std::max(digest.current_through(), digest.newest_made_by()) >= index || digest.next_write() > index);
}

// Whether the copy may lack a confirmed write, which its sender's disk has lost. That write is in a majority of the
// logs, so the best of those that owe nothing to an uncompared copy has it, whichever founding it is of. The copy must
// have the keys that this log ends in. Entries after the snapshot do not matter, and may never have been committed.
bool may_lack_a_write(const Report& self, const KeyDigests& copy, const Survey& others) {
  const auto position = [](const LogEnd& end) { return std::tuple{end.term(), end.index(), end.revision()}; };
  LogEnd best;
  const auto consider = [&](const LogEnd& end) {
    const bool abandoned = copy.before_log && branch_of(end.term()) > branch_of(copy.before_log->term);
    if (!abandoned && position(end) > position(best)) best = end;
  };
  consider(self.log_end());
  for (const auto& other : others) {
    if (!other || other->cluster_id() != self.cluster_id()) continue;
    if (covers_snapshot(*other, self.cluster_id(), copy)) return false;
    consider(log_end_of(*other));
  }
  return best.index() != 0 && copy.at(best.revision()) != best.hash();
}

// Whether the disk has the copy's keys, at a revision that has every erasure which a leader may have sent. The copy
// cannot tell those from its own: one that has gone bad may name a key that a later entry erases.
bool bears_out(const Report& disk, const std::string& cluster_id, const KeyDigests& copy) {
  const KeyDigest& digest = disk.keys();
  if (!has_same_keys(disk, cluster_id, copy)) return false;
  // Only within one founding does an index always stand for the same entry.
  const bool has_snapshot = copy.before_log && digest.current_through() >= copy.before_log->index &&
                            is_same_founding(disk.last_term(), copy.before_log->term);
  return has_snapshot || digest.revision() >= copy.last_erasure;
}

// A copy that has lost its newest writes agrees with a disk up to there. But an entry makes one revision at most, so
// the disk cannot be further ahead than it has entries that the copy lacks. Both must be of one founding.
bool shows_it_short(const KeyDigest& digest, const KeyDigests& copy) {
  const uint64_t entries = digest.newest_made_by() - std::min(digest.newest_made_by(), copy.current_through);
  return std::cmp_greater(digest.newest_revision() - copy.newest(), entries);
}

Obstacle obstacle_among(const Report& self, const Survey& others) {
  if (is_outnumbered(self, others)) return Obstacle::kForeignDisk;
  if (count(others, Report::WAITING) != others.size()) return Obstacle::kNotAllWaiting;
  const auto any = [&](auto test) { return count_all(self, others, test) > 0; };
  const auto is_candidate = [](const Report& each) { return has_log(each) || each.founding_allowed(); };
  if (!any(is_candidate)) return Obstacle::kNotCreated;
  const auto can_found = [](const Report& each) { return !each.unfit() && !each.damaged(); };
  if (!can_found(self) || !is_candidate(self)) return Obstacle::kNotTheBest;

  const bool allowed =
      is_allowed(self, others) && !any([&](const Report& each) { return is_foreign(each, self.cluster_id()); });
  if (count_vouching(self, others) < majority_of(self, others) && !allowed) return Obstacle::kTooFewDisks;

  const auto is_rival = [&](const Report& each) { return is_candidate(each) && !is_foreign(each, self.cluster_id()); };
  if (any([&](const Report& each) { return is_rival(each) && can_found(each) && outranks(each, self); })) {
    return Obstacle::kNotTheBest;
  }
  // Passing over a better log is like losing that disk, which is safe unless one of the others is old.
  // One that is only unfit can be copied to a disk that works. One that is damaged cannot, so its loss may be accepted.
  const auto is_needed = [&](const Report& each) { return knows_more(each, self) && !(allowed && each.damaged()); };
  if (any(is_needed)) return Obstacle::kBestLogUnusable;
  const auto could_join = [&](const Report& each) { return each.etcd_release() >= self.etcd_release(); };
  return 2 * count_all(self, others, could_join) > others.size() + 1 ? Obstacle::kNone : Obstacle::kEtcdTooNew;
}

}  // namespace

Obstacle obstacle_to_founding(const Report& self, const Survey& others) {
  return std::apply(obstacle_among, as_counted(self, others));
}

bool is_contradicted(const Report& self, const KeyDigests& keys, const Survey& others) {
  size_t agreeing = 0;
  size_t against = 0;
  for (const auto& other : others) {
    if (!other || other->state() != Report::WAITING || other->damaged() || other->uncompared()) continue;
    // Only within one founding does a revision always stand for the same writes.
    const bool same_history =
        other->cluster_id() == self.cluster_id() && is_same_founding(other->last_term(), self.last_term());
    const std::optional<uint64_t> ours = keys.at(other->keys().revision());
    if (!same_history || !ours) continue;
    ++(*ours == other->keys().hash() && !shows_it_short(other->keys(), keys) ? agreeing : against);
  }
  const bool is_in_doubt = self.uncompared() || (keys.outran_count && agreeing == 0);
  return is_in_doubt ? against > 0 : 2 * against > others.size() + 1;
}

// Logs that end in one term are all parts of one leader's. If no disk has a later term, they contradict nothing that
// any disk knows to be committed.
bool compares_whole_log(const Report& self, const Survey& others) {
  const auto is_later = [&](const Report& each) {
    return each.cluster_id() == self.cluster_id() && each.last_term() > self.last_term();
  };
  const auto is_in_doubt = [&](const Report& each) {
    return each.cluster_id() == self.cluster_id() && each.last_term() == self.last_term() && each.uncompared();
  };
  return count(others, Report::WAITING) == others.size() && count_all(self, others, is_later) == 0 &&
         count_all(self, others, is_in_doubt) > 0;
}

bool lacks_witness(const Report& self, const KeyDigests& keys, const Survey& others) {
  if (others.empty() || is_allowed(self, others)) return false;
  const auto has_its_keys = [&](const auto& other) { return other && has_same_keys(*other, self.cluster_id(), keys); };
  if (!self.uncompared()) return keys.outran_count && std::ranges::none_of(others, has_its_keys);
  if (may_lack_a_write(self, keys, others)) return true;
  const auto agrees = [&](const auto& other) { return other && bears_out(*other, self.cluster_id(), keys); };
  // Copies that are uncompared may all have come from one leader. But if every disk agrees, that one does too.
  return !std::ranges::all_of(others, agrees) &&
         std::ranges::none_of(others, [&](const auto& other) { return agrees(other) && !other->uncompared(); });
}

bool is_borne_out(const Report& self, const KeyDigests& old_copy, const KeyDigests& new_copy, const Survey& others) {
  // Another disk may be the one that sent the copy, and cannot check an erasure that it has compacted away.
  const std::optional<uint64_t> own = old_copy.at(old_copy.newest());
  if (self.damaged() || self.uncompared() || !own || own != new_copy.at(old_copy.newest())) return false;
  bool has_witness = old_copy.newest() >= new_copy.last_erasure;
  for (const auto& other : others) {
    if (!other || other->cluster_id() != self.cluster_id() || other->damaged() || other->uncompared()) continue;
    const std::optional<uint64_t> hash = new_copy.at(other->keys().revision());
    if (hash && *hash != other->keys().hash()) return false;
    const bool same_founding = new_copy.before_log && is_same_founding(other->last_term(), new_copy.before_log->term);
    if (same_founding && shows_it_short(other->keys(), new_copy)) return false;
    has_witness = has_witness || bears_out(*other, self.cluster_id(), new_copy);
  }
  return has_witness && !may_lack_a_write(self, new_copy, others);
}

bool names_another_cluster(const std::string& disk_id, const std::string& configured_id) {
  const size_t slash = disk_id.find('/');
  return !configured_id.empty() && slash != std::string::npos && disk_id.substr(0, slash) != configured_id;
}

uint64_t founding_term(const Report& self, const Survey& others) {
  const auto counted = as_counted(self, others);
  const uint64_t highest = *std::apply(highest_terms, counted).rbegin();
  const uint64_t next = (highest / kTermsPerFounding + 1) * kTermsPerFounding;
  if (!std::apply(accepts_loss, counted)) return next;
  return branch_after(branch_of(next), self, others) * kTermsPerLoss + next % kTermsPerLoss;
}

std::set<uint64_t> terms_to_replace(const Report& self, const Survey& others) {
  const auto counted = as_counted(self, others);
  if (!std::apply(accepts_loss, counted)) return {};
  const Report& founder = counted.first;
  const bool waits_for_all = std::apply(count_vouching, counted) <= majority_of(self, others);
  // The two differ if an earlier try at this founding has stored a term of another branch.
  std::set<uint64_t> terms = {founder.last_term(), used_term(founder)};
  bool one_may_lag = false;
  for (const auto& other : counted.second) {
    // A disk that has been the store's, and shows no log, may only be unable to read it.
    one_may_lag |= other && !has_log(*other) && (other->unfit() || other->cluster_id() == self.cluster_id());
    if (!other || !has_log(*other) || is_foreign(*other, self.cluster_id())) continue;
    terms.insert({other->last_term(), used_term(*other)});
    one_may_lag |= !(waits_for_all && vouches_for(founder, *other));
  }
  // Otherwise every disk that is later found on the old branch is either old, or of a store that went on.
  return one_may_lag ? terms : std::set<uint64_t>{};
}

uint64_t term_to_store(const Report& self, const Survey& others) {
  uint64_t term = 0;
  for (const auto& other : others) {
    if (!other || other->state() != Report::FOUNDING || is_foreign(self, other->cluster_id())) continue;
    term = std::max(term, other->founding_term());
  }
  return !self.unfit() && term > self.founding_term() ? term : 0;
}

bool term_is_stored(const Report& founder, const Survey& others) {
  const Survey counted = as_counted(founder, others).second;
  const size_t stored = count_all(founder, counted, [&](const Report& each) {
    return vouches_for(founder, each) && each.founding_term() >= founder.founding_term();
  });
  // Fewer than a majority vouch only if an operator has accepted a loss.
  return stored >= std::min(majority_of(founder, counted), count_vouching(founder, counted));
}

bool majority_serves(const Report& self, const Survey& others) {
  const auto serves = [&](const Report& each) {
    return each.state() == Report::SERVING && each.cluster_id() == self.cluster_id();
  };
  return 2 * count_all(self, others, serves) > others.size() + 1;
}

bool all_know_spare_ports(const Survey& others) {
  return std::ranges::all_of(others, [](const auto& other) { return !other || other->has_on_spare_port(); });
}

bool may_restart_to_open(const Report& self, const Survey& others) {
  return majority_serves(self, others) && count(others, Report::JOINING) == 0;
}

bool may_give_up_identity(const Survey& others) {
  const auto serves = [](const auto& other) { return has_leader(other) && other->state() == Report::SERVING; };
  const size_t serving = std::ranges::count_if(others, serves);
  return any_has_leader(others) && (serving == 0 || 2 * serving > others.size() + 1);
}

bool should_list_absent(const Report& self, const Survey& others) {
  const auto will_join = [&](const Report& each) {
    return each.state() != Report::SERVING && !each.unfit() && !is_foreign(each, self.cluster_id());
  };
  return majority_serves(self, others) && count_all(self, others, will_join) == 0;
}

bool unchanged(const Survey& before, const Survey& after) {
  return std::ranges::equal(before, after,
                            [](const auto& a, const auto& b) { return a && b && a->stint() == b->stint(); });
}

std::optional<size_t> join_through(const Report& self, const Survey& others, Duration waited) {
  const auto led = std::ranges::find_if(others, has_leader);
  if (led == others.end() || self.unfit()) return std::nullopt;
  const std::string& cluster_id = led->value().cluster_id();
  if (is_foreign(self, cluster_id)) return std::nullopt;
  // One change of members at a time: two removals at once would shrink the quorum, and two etcds that start at once
  // can wait for each other. A member that did not answer may only be slow, and be joining.
  const auto ahead = std::ranges::count_if(
      others, [&](const auto& other) { return !other || is_ahead_in_line(*other, self, cluster_id); });
  if (waited < ahead * kTurnPatience) return std::nullopt;
  // An etcd whose disk has hung goes on naming the leader that it last knew.
  const auto progress = [&](const auto& other) {
    return has_leader(other) && other->cluster_id() == cluster_id ? other->applied_index() : 0;
  };
  return std::ranges::max_element(led, others.end(), {}, progress) - others.begin();
}

bool none_serves(const Survey& others, bool none_served) {
  if (count(others, Report::SERVING) > 0) return false;
  return none_served || count(others, Report::WAITING) + count(others, Report::JOINING) == others.size();
}

bool holds_up_a_joiner(const Report& self, const Survey& others) {
  const auto is_ahead = [&](const Report& each) {
    return each.cluster_id() == self.cluster_id() && each.state() == Report::SERVING && each.has_leader() &&
           each.applied_index() > self.applied_index();
  };
  const auto fails_to_join = [](const Report& each) { return each.state() != Report::SERVING && each.failures() > 0; };
  return 2 * count_all(self, others, is_ahead) > others.size() + 1 && count_all(self, others, fails_to_join) > 0;
}

bool is_taken_out(const std::string& address, const Survey& others) {
  const auto lists_it = [&](const auto& other) {
    return has_leader(other) && std::ranges::count(other->listed(), address) > 0;
  };
  return any_has_leader(others) && std::ranges::none_of(others, lists_it);
}

bool any_has_leader(const Survey& others) {
  return std::ranges::any_of(others, has_leader);
}

bool others_may_serve(const Survey& others, size_t stopped) {
  const size_t may_run_etcd = others.size() - stopped - count(others, Report::WAITING);
  return any_has_leader(others) || 2 * may_run_etcd > others.size() + 1;
}

bool should_stop(const Report& self, const Survey& others, Duration leaderless) {
  const bool all_answer = std::ranges::all_of(others, [](const auto& other) { return other.has_value(); });
  if (self.state() == Report::FOUNDING || !all_answer || any_has_leader(others)) return false;
  const size_t waiting = count(others, Report::WAITING);
  if (self.state() == Report::JOINING) return waiting == others.size() || leaderless > kJoinPatience;
  if (waiting == 0 || count(others, Report::JOINING) > 0) return false;
  const size_t all = others.size() + 1;
  return all - waiting <= all / 2 || leaderless > kElectionPatience;
}

}  // namespace baton::member
