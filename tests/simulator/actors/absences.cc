// Sends hosts away, and brings them back.
#include "tests/simulator/actors/absences.h"

#include "tests/simulator/actors/liar.h"
#include "tests/simulator/world/voters.h"

namespace baton::simulator {

Absences::Absences(World& world, const Scenario& scenario) : world_(world) {
  for (size_t i = world.hosts.size() - scenario.spare_hosts; i < world.hosts.size(); ++i) {
    spares_.push_back(&world.hosts[i]);
  }
  world.repeat([] { return 200ms; },
               [this] {
                 if (!ways_back_.empty()) keep_a_minority();
                 return !spares_.empty();
               });
}

void Absences::leave(Host& host) {
  const std::string_view how = world_.random.one_of({"powered off", "without an agent", "cut off"});
  world_.log.reach("absence", how);
  world_.log.trace("ABSENCE", "{} stays {}", host.name().value, how);
  host.set_away(true);
  if (how == "cut off") {
    ++host.node().unplugged;
    ways_back_[host.name()] = [&host] { --host.node().unplugged; };
  } else {
    how == "powered off" ? host.crash(/*power_lost=*/true) : host.stop_agent();
    ways_back_[host.name()] = [&host] { host.start_agent(); };
  }
  if (world_.random.chance(0.3)) world_.after(world_.random.up_to(10s), [this, &host] { remove(host); });
}

void Absences::hold_back(Host& host) {
  host.set_away(true);
  host.stop_agent();
  ways_back_[host.name()] = [this, &host] {
    world_.log.reach("absence", "joined late");
    host.start_agent();
  };
}

void Absences::come_back(Host& host) {
  const auto way_back = ways_back_.extract(host.name());
  if (!way_back) return;
  world_.log.reach("absence", "came back");
  world_.log.trace("ABSENCE", "{} comes back", host.name().value);
  host.set_away(false);
  // Until it has attached, it has room that no migration can use.
  world_.faults.end(world_.faults.begin(host.name()), world_.now());
  way_back.mapped()();
}

void Absences::all_come_back() {
  for (Host* host : spares_) come_back(*host);
}

void Absences::keep_a_minority() {
  if (!awaits_voters(world_.store.entries())) return;
  const cluster::QuorumRecord quorum = quorum_in(world_.store.entries());
  // A new timeline waits for a majority of those that are about to take over, too.
  for (const auto* voters : {&quorum.voters(), &quorum.next()}) {
    if (voters == &quorum.next() && !awaits_majority(world_.store.entries())) return;
    const auto votes = [&](const HostName& host) { return std::ranges::count(*voters, host.value); };
    const auto is_absent_voter = [&](const Host* host) { return host->away() && votes(host->name()) > 0; };
    const auto absent = std::ranges::count_if(spares_, is_absent_voter);
    if (absent > 0 && 2 * (absent + votes(Liar::kName)) >= voters->size())
      come_back(**std::ranges::find_if(spares_, is_absent_voter));
  }
}

void Absences::remove(Host& host) {
  v1::ChangeRequest request;
  request.set_name(host.name().value);
  const auto may_remove = [this, &host] {
    return host.away() && host.holds_no_vm() && !world_.rollback_witnesses.contains(host.name());
  };
  const auto done = [this, &host](const auto& removed) {
    if (removed.ok()) return world_.log.reach("operator", "removed a host");
    world_.after(1s, [this, &host] { remove(host); });
  };
  client_.get(&control::Api::get_host, request.name(), [=, this](const absl::StatusOr<v1::Host>& shown) mutable {
    if (shown.ok()) request.set_etag(shown->etag());
    client_.change_if(may_remove, &control::Api::remove_host, request, done);
  });
}

}  // namespace baton::simulator
