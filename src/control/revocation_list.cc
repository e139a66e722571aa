// Each lost revocation is a write of its own, which fails if an operator has lifted it.
#include "control/revocation_list.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "control/keys.h"

namespace baton::control {
namespace {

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
  return list;
}

bool LostRevocations::restore_from(const cluster::StorePosition& seen, const std::string& host) {
  std::vector<std::string> lost = absl::StrSplit(seen.revocations(), '\n', absl::SkipEmpty());
  // As with an operator's call, a controller never revokes itself, so one always remains.
  const std::set<std::string> own = context_.network.own_revocation_names();
  std::erase_if(lost, [&](const std::string& line) {
    const std::string name = name_and_time(line).first;
    return lifted_.contains(line) || own.contains(name) || context_.fleet.revocations().contains(name);
  });
  if (lost.empty() || !context_.network.is_signed(seen)) return false;
  for (const std::string& line : lost) {
    if (writing_.insert(line).second) restore(line, host);
  }
  return true;
}

void LostRevocations::restore(const std::string& line, const std::string& host) {
  const auto [name, time] = name_and_time(line);
  v1::Revocation record;
  record.set_name(name);
  record.set_reason("the store had lost this revocation, and host " + host + " had kept it");
  if (uint64_t revoked_at = 0; absl::SimpleAtoi(time, &revoked_at)) record.set_revoked_at(revoked_at);
  store::Transaction transaction{.conditions = {{.key = keys::kLifted + line}},
                                 .reads = {{keys::kLifted + line}, {keys::kRevocation + name}}};
  // Nor may two revoke each other.
  for (const std::string& own : context_.network.own_revocation_names()) {
    transaction.conditions.push_back({.key = keys::kRevocation + own});
  }
  swap_in(transaction, keys::kRevocation + name, 0, record);
  context_.commit(std::move(transaction), [this, line, record](const store::Outcome& outcome) {
    writing_.erase(line);
    if (found(outcome, keys::kLifted + line) != nullptr) lifted_.insert(line);
    if (committed(outcome)) context_.observer.on_note("revocation_restored", record.name(), record.reason());
  });
}

}  // namespace baton::control
