// Each lost revocation is a write of its own, which fails if an operator has lifted it.
#include "control/revocations/revocation_list.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <ranges>

#include "control/state/keys.h"

namespace baton::control {
namespace {

// With 1,000 revocations, they fit the bound on a position's list.
constexpr size_t kMostLiftsListed = 500;

std::pair<std::string, std::string> name_and_time(const std::string& line) {
  return absl::StrSplit(line, '@');
}

}  // namespace

std::string revocation_line(const v1::Revocation& revocation) {
  return fmt::format("{}@{}", revocation.name(), revocation.revoked_at());
}

std::string revocation_list(const Fleet& fleet) {
  std::string list;
  for (const auto& [name, revocation] : fleet.revocations()) list += revocation_line(revocation.record) + '\n';
  std::vector<std::pair<Revision, std::string_view>> lifts;
  for (const auto& [line, revision] : fleet.lifted()) lifts.emplace_back(revision, line);
  std::ranges::sort(lifts, std::greater{});
  for (const auto& [revision, line] : lifts | std::views::take(kMostLiftsListed)) list += fmt::format("-{}\n", line);
  return list;
}

Names once_revoked(const Fleet& fleet) {
  Names names;
  for (const auto& [line, revision] : fleet.lifted()) names.insert(name_and_time(line).first);
  return names;
}

bool LostRevocations::restore_from(const cluster::StorePosition& seen, const std::string& host) {
  return restore_from(seen.revocations(), "host " + host, [&] { return context_.network.is_signed(seen); });
}

bool LostRevocations::restore_from(const std::string& list, const std::string& keeper,
                                   const std::function<bool()>& is_believed) {
  Names revoked;
  Names lifted;
  for (const absl::string_view line : absl::StrSplit(list, '\n', absl::SkipEmpty())) {
    line.front() == '-' ? lifted.emplace(line.substr(1)) : revoked.emplace(line);
  }
  std::erase_if(revoked, [&](const std::string& line) { return !is_lost(line, lifted); });
  const auto lost_lift = std::ranges::find_if(lifted, [&](const std::string& line) { return is_lost_lift(line); });
  if ((revoked.empty() && lost_lift == lifted.end()) || !is_believed()) return false;
  // Revocations go first, so that a name which was revoked again is never free in between.
  for (const std::string& line : revoked.empty() ? lifted : revoked) {
    if (revoked.empty() && !is_lost_lift(line)) continue;
    if (writing_.insert(line).second) revoked.empty() ? restore_lift(line) : restore(line, keeper);
  }
  return true;
}

Names LostRevocations::names_lost_from(const std::string& list) const {
  Names names;
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(list, '\n', absl::SkipEmpty()))) {
    if (line.front() != '-' && is_lost(line, {})) names.insert(name_and_time(line).first);
  }
  return names;
}

bool LostRevocations::is_lost(const std::string& line, const Names& lifted) const {
  const std::string name = name_and_time(line).first;
  // As with an operator's call, a controller never revokes itself, so one always remains.
  if (context_.fleet.lifted().contains(line) || context_.network.own_revocation_names().contains(name)) return false;
  const Revocation* present = find(context_.fleet.revocations(), name);
  if (!present) return true;
  const std::string its_line = revocation_line(present->record);
  return came_from_a_host(*present) && its_line != line && lifted.contains(its_line);
}

// No host's list lifts a revocation that the store itself has kept.
bool LostRevocations::is_lost_lift(const std::string& line) const {
  const Revocation* present = find(context_.fleet.revocations(), name_and_time(line).first);
  const bool is_kept = present && !came_from_a_host(*present) && revocation_line(present->record) == line;
  return !is_kept && !context_.fleet.lifted().contains(line);
}

void LostRevocations::restore(const std::string& line, const std::string& keeper) {
  const auto [name, time] = name_and_time(line);
  v1::Revocation record;
  record.set_name(name);
  record.set_reason("the store had lost this revocation, and " + keeper + " had kept it");
  if (uint64_t revoked_at = 0; absl::SimpleAtoi(time, &revoked_at)) record.set_revoked_at(revoked_at);
  store::Transaction transaction{.conditions = {{.key = keys::kLifted + line}},
                                 .reads = {{keys::kLifted + line}, {keys::kRevocation + name}}};
  // Nor may two revoke each other.
  for (const std::string& own : context_.network.own_revocation_names()) {
    transaction.conditions.push_back({.key = keys::kRevocation + own});
  }
  const Revocation* present = find(context_.fleet.revocations(), name);
  swap_in(transaction, keys::kRevocation + name, present ? present->revision : 0, record);
  context_.commit(std::move(transaction), [this, line, record](const store::Outcome& outcome) {
    writing_.erase(line);
    if (committed(outcome)) context_.observer.on_note("revocation_restored", record.name(), record.reason());
  });
}

void LostRevocations::restore_lift(const std::string& line) {
  const std::string name = name_and_time(line).first;
  const std::string key = keys::kRevocation + name;
  const Revocation* present = find(context_.fleet.revocations(), name);
  store::Transaction transaction{.conditions = {{.key = key, .revision = present ? present->revision : 0}},
                                 .puts = {{keys::kLifted + line, "lifted"}}};
  if (present && revocation_line(present->record) == line) transaction.erases.push_back({key});
  context_.commit(std::move(transaction), [this, line](const store::Outcome&) { writing_.erase(line); });
}

}  // namespace baton::control
