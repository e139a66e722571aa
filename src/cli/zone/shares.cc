// A cell's next write follows from the latest reading of each cell.
#include "cli/zone/shares.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/check.h"

namespace baton::cli {
namespace {

using v1::ZoneShare;
using Counts = google::protobuf::Map<std::string, uint64_t>;

int64_t count_for(const Counts& counts, const std::string& cell) {
  const auto found = counts.find(cell);
  return found == counts.end() ? 0 : static_cast<int64_t>(found->second);
}

void raise(Counts& counts, const std::string& cell, int64_t count) {
  if (count > count_for(counts, cell)) counts[cell] = count;
}

bool is_first(const ZoneShare& share) {
  return share.cell() == share.cells(0);
}

// Below 0 if the zone's limit was lowered by more than the first cell had.
int64_t balance(const ZoneShare& share) {
  int64_t places = is_first(share) ? share.limit() : 0;
  for (const auto& [cell, count] : share.received()) places += static_cast<int64_t>(count);
  for (const auto& [cell, count] : share.given()) places -= static_cast<int64_t>(count);
  return places;
}

int64_t on_their_way(const Holding& giver, const Holding& receiver) {
  return std::max<int64_t>(0, count_for(giver.share.given(), receiver.share.cell()) -
                                  count_for(receiver.share.received(), giver.share.cell()));
}

// With the places that are on their way to it.
int64_t due_to(const std::string& cell, const Holdings& all) {
  int64_t places = balance(all.held.at(cell).share);
  for (const auto& [other, holding] : all.held) places += on_their_way(holding, all.held.at(cell));
  return places;
}

int64_t excess_of(const Holding& holding) {
  return std::max<int64_t>(0, holding.taken - std::max<int64_t>(0, balance(holding.share)));
}

int64_t need_of(const Holding& holding) {
  return std::max(holding.taken, std::min(holding.wanted, holding.sated_at.value_or(UINT32_MAX)));
}

bool are_all_known(const ZoneShare& own, const Holdings& all) {
  return std::cmp_equal(all.held.size() + all.gone.size(), own.cells_size());
}

// A retry makes a rollout that is over run again.
ZoneShare::Stage stage_of(const ZoneShare& own, const Holdings& all) {
  const auto holdings = all.held | std::views::values;
  const auto has_started = [](const Holding& each) { return each.share.stage() != ZoneShare::STARTING; };
  if (std::cmp_less(all.held.size(), own.cells_size()) && std::ranges::none_of(holdings, has_started))
    return ZoneShare::STARTING;
  if (std::ranges::any_of(holdings, [](const Holding& each) { return each.answers && !each.is_over; }))
    return ZoneShare::STARTED;
  if (are_all_known(own, all) && std::ranges::all_of(holdings, &Holding::is_over)) return ZoneShare::OVER;
  return std::max(own.stage(), ZoneShare::STARTED);
}

// Whether a restored cell has seen all that the others have received from it.
bool has_heard_from_all(const Holding& own, const Holdings& all) {
  const auto is_fresh = [&](const Holding& other) {
    return other.share.cell() == own.share.cell() || other.read_at >= own.version_seen_at;
  };
  return are_all_known(own.share, all) && std::ranges::all_of(all.held | std::views::values, is_fresh);
}

// Whoever made a cell keep places unused may have known more of the others than this command does. So that stays as it
// is until this command has read them all since.
int64_t withheld_for_unread(const Holding& own, const Holdings& all) {
  const auto is_older = [&](const Holding& other) {
    return other.share.cell() != own.share.cell() && other.answers && other.read_at < own.version_seen_at;
  };
  if (are_all_known(own.share, all) && std::ranges::none_of(all.held | std::views::values, is_older)) return 0;
  if (own.share.stage() == ZoneShare::STARTING || own.share.limit() == 0) return 0;
  return std::max<int64_t>(0, balance(own.share) - own.places);
}

// If the first cell has lost its record, the change counts as that cell's gift, or as one to it.
void change_limit(ZoneShare& share, uint32_t limit) {
  if (!is_first(share) && limit > share.limit()) (*share.mutable_received())[share.cells(0)] += limit - share.limit();
  if (!is_first(share) && limit < share.limit()) (*share.mutable_given())[share.cells(0)] += share.limit() - limit;
  share.set_limit(limit);
  share.set_limit_edition(share.limit_edition() + 1);
}

// How many more places the other cells may be using than they hold. A gift that is still in use counts for nobody else.
// Earlier cells are taken to use all that they hold, so that two cells never both take up the same slack.
int64_t overuse_beside(const std::string& cell, const Holdings& all) {
  int64_t overuse = 0;
  for (const auto& [other, holding] : all.held) {
    if (other == cell) continue;
    int64_t gifts = 0;
    for (const auto& [name, receiver] : all.held) gifts += on_their_way(holding, receiver);
    const int64_t held = balance(holding.share);
    const int64_t may_use = std::max<int64_t>(holding.taken, other < cell ? held : holding.places);
    // What this cell has paid of the other's debt is free by the time that this cell is within its own limit.
    const int64_t paid = std::clamp<int64_t>(-held, 0, on_their_way(all.held.at(cell), holding));
    overuse += may_use - held - paid - std::min(gifts, excess_of(holding));
  }
  return std::max<int64_t>(0, overuse);
}

void learn_from(const Holding& other, ZoneShare& share) {
  const ZoneShare& theirs = other.share;
  if (theirs.limit_edition() > share.limit_edition() ||
      (theirs.limit_edition() == share.limit_edition() && is_first(theirs))) {
    share.set_limit(theirs.limit());
    share.set_limit_edition(theirs.limit_edition());
  }
  raise(*share.mutable_received(), theirs.cell(), count_for(theirs.given(), share.cell()) - excess_of(other));
  // A restore of this cell's store may have lost the gift.
  raise(*share.mutable_given(), theirs.cell(), count_for(theirs.received(), share.cell()));
}

// Idle places go first. For the rest, each cell gives in proportion to what it holds.
void pay(const std::string& debtor, Holding& own, const Holdings& all) {
  const int64_t owed = -due_to(debtor, all);
  const int64_t held = balance(own.share);
  if (held <= 0) return;
  int64_t held_by_all = held;
  for (const auto& [cell, holding] : all.held) {
    if (holding.answers && cell != own.share.cell()) held_by_all += std::max<int64_t>(0, balance(holding.share));
  }
  const int64_t part = std::max(held - need_of(own), (owed * held + held_by_all - 1) / held_by_all);
  (*own.share.mutable_given())[debtor] += std::min({part, owed, held});
}

// `settled` is how many of its places are not new to the zone. It has no more right to the others than any cell has.
void give_spare_places(Holding& own, int64_t settled, const Holdings& all,
                       const std::function<int64_t(const Holding&)>& want_of) {
  const int64_t kept = std::max<int64_t>(own.taken, std::min<int64_t>(settled, want_of(own)));
  const int64_t spare = balance(own.share) - kept;
  if (spare <= 0) return;
  std::map<std::string, uint64_t> wants;
  for (const auto& [cell, holding] : all.held) {
    const int64_t lacks = want_of(holding) - (cell == own.share.cell() ? kept : due_to(cell, all));
    if (holding.answers && lacks > 0) wants[cell] = lacks;
  }
  for (const auto& [cell, places] : deal(spare, wants)) {
    if (cell != own.share.cell() && places > 0) (*own.share.mutable_given())[cell] += places;
  }
}

// The cells that are not over have equal parts. Commands may differ in what they know of a silent cell, so a part that
// is right by what any of them might know is left alone.
uint64_t cap_of(const Holding& own, const Holdings& all, bool is_new) {
  const uint64_t whole = own.share.cap_bytes_per_s();
  const auto over = static_cast<size_t>(std::ranges::count_if(all.held | std::views::values, &Holding::is_over));
  if (whole == 0 || (own.is_over && !is_new)) return own.is_over ? own.cap_bytes_per_s : 0;
  const auto part_of = [whole](size_t cells) { return std::max<uint64_t>(1, whole / std::max<size_t>(cells, 1)); };
  const uint64_t least = part_of(own.share.cells_size() - over);
  return is_new ? least : std::clamp(own.cap_bytes_per_s, least, part_of(all.held.size() - over));
}

}  // namespace

std::string keeper_of_limit(const ZoneShare& share, const Holdings& all) {
  const auto keeper = std::ranges::find_if(share.cells(), [&](const auto& cell) { return !all.gone.contains(cell); });
  return keeper == share.cells().end() ? "" : *keeper;
}

std::optional<Holding> next_holding(const std::string& cell, const Holdings& all, const NewLimits& limits) {
  const Holding& before = all.held.at(cell);
  Holdings after = all;
  Holding& own = after.held.at(cell);
  ZoneShare& share = own.share;
  BATON_CHECK(share.cell() == cell && (!limits.limit || cell == keeper_of_limit(share, all)));
  share.set_stage(stage_of(share, all));
  for (const auto& [other, holding] : all.held) {
    if (other != cell) learn_from(holding, share);
  }
  if (has_heard_from_all(before, all)) share.clear_is_restored();
  if (limits.limit && *limits.limit != share.limit()) change_limit(share, *limits.limit);
  if (!own.is_over) share.clear_failures_are_excused();
  if (limits.cap_bytes_per_s) share.set_cap_bytes_per_s(*limits.cap_bytes_per_s);

  own.places = 0;
  if (share.stage() != ZoneShare::STARTING && share.limit() > 0 && !share.is_restored()) {
    const bool has_new_places =
        is_first(share) && (before.share.stage() == ZoneShare::STARTING || share.limit() > before.share.limit());
    const int64_t withheld = withheld_for_unread(before, all);
    if (const std::optional<std::string> debtor = cell_in_debt(after)) {
      pay(*debtor, own, after);
    } else if (withheld == 0) {
      give_spare_places(own, has_new_places ? before.places : balance(share), after, need_of);
      give_spare_places(own, balance(share), after, &Holding::wanted);
    }
    own.places = std::max<int64_t>(0, balance(share) - std::max(withheld, overuse_beside(cell, after)));
  }
  own.cap_bytes_per_s = cap_of(own, all, share.cap_bytes_per_s() != before.share.cap_bytes_per_s());

  if (own.places == before.places && own.cap_bytes_per_s == before.cap_bytes_per_s &&
      google::protobuf::util::MessageDifferencer::Equals(share, before.share)) {
    return std::nullopt;
  }
  share.set_version(share.version() + 1);
  return own;
}

std::optional<std::string> cell_in_debt(const Holdings& all) {
  for (const auto& [cell, holding] : all.held) {
    if (due_to(cell, all) < 0) return cell;
  }
  return std::nullopt;
}

std::map<std::string, uint64_t> deal(uint64_t places, const std::map<std::string, uint64_t>& wants) {
  uint64_t total = 0;
  for (const auto& [cell, want] : wants) total += want;
  if (total <= places) return wants;
  std::map<std::string, uint64_t> dealt;
  std::multimap<uint64_t, std::string, std::greater<>> by_remainder;
  uint64_t left = places;
  for (const auto& [cell, want] : wants) {
    left -= dealt[cell] = places * want / total;
    by_remainder.emplace(places * want % total, cell);
  }
  for (const auto& [remainder, cell] : by_remainder | std::views::take(left)) ++dealt[cell];
  return dealt;
}

}  // namespace baton::cli
