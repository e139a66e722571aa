// Compares each new generation with the mistakes that were made.
#include "tests/simulator/checkers/generation_checker.h"

#include "tests/simulator/world/voters.h"

namespace baton::simulator {

GenerationChecker::GenerationChecker(World& world)
    : world_(world), generations_{cluster_record_in(world.store.entries()).generation()} {
  world.witnesses.add(*this);
}

void GenerationChecker::on_writes_lost() {
  const cluster::ClusterRecord record = cluster_record_in(world_.store.entries());
  writes_lost_ = true;
  unlisted_ = generations_;
  for (const uint64_t listed : record.earlier_generations()) unlisted_.erase(listed);
  generations_.insert(record.generation());
}

// Each must use up one lost generation, or a liar could show the same position again and again.
void GenerationChecker::on_generation(const cluster::ClusterRecord& after) {
  generations_.insert(after.generation());
  size_t newly_listed = 0;
  for (const uint64_t listed : after.earlier_generations()) newly_listed += unlisted_.erase(listed);
  if (newly_listed == 0) world_.log.violate("generations", "one has begun that no lost write accounts for");
}

void GenerationChecker::on_note(const HostName& host, std::string_view event) {
  if (writes_lost_) return;
  if (event == "records_forgotten" || (event == "run_unknown" && !world_.records.hosts.at(host.value).removed())) {
    world_.log.violate("generations", "{} met {}, although the store has lost nothing", host.value, event);
  }
}

void GenerationChecker::on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) {
  // An operator's choice of a copy clears the record's generation first.
  if (before.id() == after.id() && before.lineage() != after.lineage() && before.generation() == after.generation()) {
    world_.log.violate("generations", "{} has followed a copy on {}, although its record was current", after.name(),
                       after.owner());
  }
}

}  // namespace baton::simulator
