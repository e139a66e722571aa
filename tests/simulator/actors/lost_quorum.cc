// Counts the voters that could answer, and makes the runbook's calls.
#include "tests/simulator/actors/lost_quorum.h"

#include "tests/simulator/actors/liar.h"
#include "tests/simulator/actors/operator.h"
#include "tests/simulator/world/voters.h"

namespace baton::simulator {

using control::Api;

bool quorum_is_lost(const World& world) {
  const Entries& entries = world.store.entries();
  if (!awaits_voters(entries)) return false;
  const bool needs_positions = awaits_majority(entries);
  const auto lacks_majority = [&](const auto& voters) {
    const auto could_answer = [&](const Host& host) {
      const bool remembers = host.position().timeline() != 0 && !host.position().provisional();
      return std::ranges::count(voters, host.name().value) > 0 && !host.away() && !host.retired() &&
             (remembers || !needs_positions);
    };
    return !voters.empty() && 2 * std::ranges::count_if(world.hosts, could_answer) <= voters.size();
  };
  const cluster::QuorumRecord quorum = quorum_in(entries);
  return lacks_majority(quorum.voters()) || (needs_positions && lacks_majority(quorum.next()));
}

void LostQuorum::mend() {
  if (!quorum_is_lost(world_)) return;
  world_.log.reach("operator", "mended a quorum");
  absences_.all_come_back();
  for (const auto& [name, record] : world_.records.hosts) {
    if (!record.fenced() || record.removed()) continue;
    if (Liar::kName.is(name) || world_.host(HostName{name}).retired()) {
      remove(name);
      continue;
    }
    client_.change(&Api::fence_host, fence_of(world_, name));
  }
}

void LostQuorum::vouch_for_vms() {
  for (const auto& [name, record] : world_.records.vms) {
    v1::RecoverVmsRequest request;
    request.add_names(name);
    client_.change_as_seen([this] { return quorum_is_lost(world_); }, &Api::recover_vms, request);
  }
}

void LostQuorum::remove(const std::string& host) {
  client_.get(&Api::get_host, host, [this, host](const absl::StatusOr<v1::Host>& shown) {
    if (!shown.ok()) return;
    v1::ChangeRequest request;
    request.set_name(host);
    request.set_etag(shown->etag());
    client_.change(&Api::remove_host, request);
  });
}

}  // namespace baton::simulator
