// Asks each cell which of the names it knows.
#include "cli/zone/locate.h"

#include <fmt/format.h>

#include <ranges>
#include <set>

namespace baton::cli {
namespace {

using Kind = Subject::Kind;
using Stub = Client::Stub;

std::string_view noun(Kind kind) {
  constexpr std::array kNouns{"VM", "host", "rack", "migration or VM", "drain", "cordon"};
  return kNouns.at(static_cast<size_t>(kind));
}

bool finds(const std::function<bool()>& look) try { return look(); } catch (const Error& error) {
  if (error.exit() != Exit::kNotFound) throw;
  return false;
}

bool has(Client& client, const Subject& subject) {
  const auto gets = [&](auto method) { return finds([&] { return client.get(method, subject.name), true; }); };
  v1::ListHostsRequest hosts;
  const auto has_hosts = [&] { return !client.list(hosts, 1).empty(); };
  switch (subject.kind) {
    case Kind::kVm:
      return gets(&Stub::GetVm);
    case Kind::kHost:
      return gets(&Stub::GetHost);
    case Kind::kMigration:
      return gets(&Stub::GetMigration) || gets(&Stub::GetVm);
    case Kind::kDrain:
      return gets(&Stub::GetDrain);
    case Kind::kRack:
      hosts.mutable_selector()->add_racks(subject.name);
      return finds(has_hosts);
    case Kind::kCordon:
      hosts.set_cordon(subject.name);
      return finds(has_hosts);
  }
  return false;
}

void require_every_cell(const Missing& missing, const auto& answers) {
  if (missing.empty()) return;
  const std::string advice =
      answers.empty() ? ""
                      : fmt::format(". To go on without, add --cell {}", fmt::join(answers | std::views::keys, ","));
  throw Error(Exit::kUnreachable, fmt::format("{}, so this command did nothing{}", describe(missing), advice));
}

// `is_in` says whether a cell's answer has the subject.
std::string only_holder(const Subject& subject, const auto& answers, const auto& is_in) {
  std::vector<std::string> holders;
  for (const auto& [cell, answer] : answers) {
    if (is_in(answer)) holders.push_back(cell);
  }
  if (holders.size() == 1) return holders[0];
  if (holders.empty())
    throw Error(Exit::kNotFound, fmt::format("no cell has a {} named {}", noun(subject.kind), subject.name));
  throw Error(Exit::kRefused, fmt::format("cells {} each have a {} named {}; choose one with --cell",
                                          fmt::join(holders, ", "), noun(subject.kind), subject.name));
}

struct Known {
  std::set<std::string> hosts;
  std::set<std::string> racks;
  bool matches = false;
};

Known known_of(Client& client, const v1::HostSelector& selector) {
  Known known;
  v1::ListHostsRequest request;
  if (selector.ByteSizeLong() > 0) *request.mutable_selector() = selector;
  known.matches = !client.list(request, 1).empty();
  if (!selector.racks().empty()) {
    for (const v1::Rack& rack : client.list(v1::ListRacksRequest{}, SIZE_MAX)) known.racks.insert(rack.name());
  }
  if (!selector.hosts().empty()) {
    request.mutable_selector()->clear_labels();
    request.mutable_selector()->clear_racks();
    for (const v1::Host& host : client.list(request, SIZE_MAX)) known.hosts.insert(host.spec().name());
  }
  return known;
}

}  // namespace

std::string locate(Zone& zone, const std::vector<Subject>& subjects) {
  const auto found = zone.gather([&](const std::string&, Client& client) {
    std::vector<bool> held;
    for (const Subject& subject : subjects) held.push_back(has(client, subject));
    return held;
  });
  require_every_cell(found.missing, found.answers);
  const auto holder_of = [&](size_t i) {
    return only_holder(subjects.at(i), found.answers, [i](const std::vector<bool>& held) { return held[i]; });
  };
  std::string first = holder_of(0);
  for (size_t i = 1; i < subjects.size(); ++i) {
    if (holder_of(i) == first) continue;
    throw Error(Exit::kRefused,
                fmt::format("{} is in cell {}, and {} in cell {}. This command works in one cell, and a VM stays in "
                            "its own",
                            subjects[0].name, first, subjects[i].name, holder_of(i)));
  }
  return first;
}

Selectors split(Zone& zone, const v1::HostSelector& selector) {
  const auto found = zone.gather([&](const std::string&, Client& client) { return known_of(client, selector); });
  require_every_cell(found.missing, found.answers);
  Selectors parts;
  for (const std::string& host : selector.hosts()) {
    const auto is_in = [&](const Known& known) { return known.hosts.contains(host); };
    parts[only_holder({Kind::kHost, host}, found.answers, is_in)].add_hosts(host);
  }
  for (const std::string& rack : selector.racks()) {
    const auto is_in = [&](const Known& known) { return known.racks.contains(rack); };
    parts[only_holder({Kind::kRack, rack}, found.answers, is_in)].add_racks(rack);
  }
  for (const auto& [cell, known] : found.answers) {
    v1::ListHostsRequest check;
    *parts[cell].mutable_labels() = selector.labels();
    *check.mutable_selector() = parts[cell];
    check.set_strict(true);
    // The cell refuses a host that is named and lacks the labels, and must do so before any other cell is changed.
    if (!parts[cell].hosts().empty() && !selector.labels().empty()) zone.clients().at(cell).list(check, 1);
    if (!known.matches) parts.erase(cell);
  }
  if (parts.empty()) throw Error(Exit::kNotFound, "no host of any cell matches; see 'baton host list'");
  return parts;
}

v1::Drain drain_with_id(Client& client, const std::string& id) {
  v1::ListDrainsRequest request;
  request.set_zone_id(id);
  request.mutable_page()->set_reverse(true);
  for (v1::Drain& drain : client.list(request, SIZE_MAX)) {
    // A controller of 0.3.0 lists every drain.
    if (drain.zone().id() == id) return drain;
  }
  throw Error(Exit::kNotFound, fmt::format("there is no drain named {}; see 'baton drain list'", id));
}

}  // namespace baton::cli
