// Racks with like names stand side by side, and fail together. So the racks are put in order and cut into equal
// sections, which take turns to give a voter. See journal/spreading-the-voters.md.
#include "control/hosts/voters.h"

#include <xxhash.h>

#include <tuple>

namespace baton::control {
namespace {

enum Fitness { kStaying, kCordoned, kSilent, kFitnesses };

struct Candidate {
  Fitness fitness = kSilent;
  // How many as fit go before it in its rack, and in its section.
  size_t turn_in_rack = 0;
  size_t turn = 0;
  size_t section = 0;
  // Its rack's. A section's first rack would change whenever a rack was added, but its lowest lot seldom does.
  uint64_t lot = 0;
  std::string_view name;
};

// Under which rack-9 sorts before rack-10.
std::string with_numbers_padded(const std::string& name) {
  constexpr size_t kWidth = 20;
  std::string padded;
  for (size_t at = 0; at < name.size();) {
    const size_t digits = std::min(name.find_first_not_of("0123456789", at), name.size()) - at;
    if (digits > 0) padded.append(kWidth - std::min(digits, kWidth), '0');
    padded.append(name, at, std::max<size_t>(digits, 1));
    at += std::max<size_t>(digits, 1);
  }
  return padded;
}

std::vector<std::string> racks_in_order(const Fleet& fleet) {
  std::set<std::tuple<std::string, std::string, std::string>> sorted;
  for (const auto& [rack, hosts] : fleet.racks())
    sorted.emplace(fleet.hosts().at(*hosts.begin()).spec().site(), with_numbers_padded(rack), rack);
  std::vector<std::string> racks;
  racks.reserve(sorted.size());
  for (const auto& [site, padded, rack] : sorted) racks.push_back(rack);
  return racks;
}

Fitness fitness_of(const Host& host, const Fleet& fleet) {
  if (!host.up() || std::ranges::count(fleet.quorum().failing(), host.name) > 0) return kSilent;
  return host.cordoned() ? kCordoned : kStaying;
}

std::vector<Candidate> candidates_in(const Fleet& fleet, size_t sections) {
  const std::vector<std::string> racks = racks_in_order(fleet);
  std::vector<Candidate> candidates;
  for (size_t i = 0; i < racks.size(); ++i) {
    const uint64_t lot = XXH3_64bits(racks[i].data(), racks[i].size());
    size_t turns[kFitnesses] = {};
    for (const std::string& name : fleet.hosts_in_rack(racks[i])) {
      const Host& host = fleet.hosts().at(name);
      const Fitness fitness = fitness_of(host, fleet);
      if (!host.in_service() || turns[fitness] == kMostVoters) continue;
      candidates.push_back({.fitness = fitness,
                            .turn_in_rack = turns[fitness]++,
                            .section = i * sections / racks.size(),
                            .lot = lot,
                            .name = name});
    }
  }
  std::ranges::sort(candidates, {},
                    [](const Candidate& each) { return std::tie(each.turn_in_rack, each.lot, each.name); });
  size_t turns[kMostVoters][kFitnesses] = {};
  for (Candidate& each : candidates) each.turn = turns[each.section][each.fitness]++;
  return candidates;
}

size_t count_of_voters(const std::vector<Candidate>& candidates) {
  const size_t staying = std::ranges::count(candidates, kStaying, &Candidate::fitness);
  const size_t up = staying + std::ranges::count(candidates, kCordoned, &Candidate::fitness);
  // Cordoned hosts may be switched off together, and for good. The others must then be a majority, to replace them.
  // A single one cannot be, and then fewer voters would only mean less slack.
  const size_t wanted = staying >= 2 ? std::min(up, 2 * staying) : up;
  const size_t count = voters_among(std::min(candidates.size(), std::max<size_t>(wanted, 3)));
  return 2 * up < count ? 0 : count;
}

}  // namespace

std::vector<std::string> best_voters(const Fleet& fleet) {
  std::vector<Candidate> candidates = candidates_in(fleet, std::min(fleet.racks().size(), kMostVoters));
  const size_t count = count_of_voters(candidates);
  // Each round has at most one candidate from each section.
  std::map<std::pair<Fitness, size_t>, std::map<size_t, std::string_view>> rounds;
  for (const Candidate& each : candidates) {
    if (each.turn < count) rounds[{each.fitness, each.turn}][each.section] = each.name;
  }
  std::vector<std::string> voters;
  for (const auto& [rank, round] : rounds) {
    // Those of the last round are spread evenly too.
    const size_t taken = std::min(round.size(), count - voters.size());
    for (size_t i = 0; i < taken; ++i)
      voters.emplace_back(std::next(round.begin(), static_cast<ptrdiff_t>(i * round.size() / taken))->second);
  }
  std::ranges::sort(voters);
  return voters;
}

}  // namespace baton::control
