// Draws the mistakes, and checks that a store which is not the cluster's is left alone.
#include "tests/simulator/actors/store_mistakes.h"

#include <ranges>

#include "control/state/keys.h"
#include "control/state/timelines.h"
#include "tests/simulator/world/voters.h"

namespace baton::simulator {
namespace {

constexpr Duration kUsualSwap = 2s;

MemoryStore::Disk disk_with(const std::vector<store::Transaction>& writes) {
  model::EventQueue queue;
  MemoryStore store(queue, 0);
  for (const store::Transaction& write : writes) store.write(write);
  return store.copy_disk();
}

// As `baton cluster restore` leaves it, in a store whose revisions start again.
MemoryStore::Disk restored_from(const MemoryStore::Disk& backup, uint64_t timeline) {
  store::Transaction contents;
  for (const auto& [key, entry] : backup.entries) {
    if (control::keys::is_restored(key)) contents.puts.push_back(entry);
  }
  const cluster::ClusterRecord record = control::without_generation(cluster_record_in(backup.entries));
  return disk_with({contents, control::begin_timeline(record, 0, timeline)});
}

// This does not ask the controllers' own rule, since a rollback that the rule missed would then never be drawn.
bool is_beyond(const cluster::StorePosition& seen, const cluster::ClusterRecord& record, store::Revision last) {
  if (seen.timeline() == 0 || std::ranges::count(record.earlier_generations(), seen.generation()) > 0) return false;
  for (const auto& timeline : std::views::reverse(record.timelines())) {
    if (timeline.id() == seen.timeline()) return seen.revision() > last;
    last = timeline.began() - 1;
  }
  return true;
}

}  // namespace

void StoreMistakes::take_backup() {
  backups_.push_back(world_.store.copy_disk());
}

void StoreMistakes::make_one() {
  const double draw = world_.random.share();
  if (draw < 0.16) {
    const bool foreign = draw < 0.08;
    world_.log.reach("mistake", foreign ? "foreign store" : "empty store");
    Disk own =
        visit(foreign ? disk_with({control::create_cluster(ClusterId{"another"}, world_.random.bits())}) : Disk{});
    stop_store();
    start_store(std::move(own));
  } else if (draw < 0.24) {
    world_.log.reach("mistake", "cluster created again");
    Disk own = visit({});
    world_.store.create_cluster();
    note_lost_writes(std::move(own));
  } else if (replaced_ && world_.random.chance(0.4)) {
    world_.log.reach("mistake", "right disks put back");
    stop_store();
    go_back_to(Disk(*replaced_), /*announced=*/false);
  } else {
    stop_store();
    go_back_to(world_.random.pick(backups_), /*announced=*/world_.random.chance(0.2));
  }
}

bool StoreMistakes::roll_back() {
  world_.store.hold_down(true);
  world_.run_for(kUsualSwap);
  go_back_to(backups_.back(), /*announced=*/false);
  return !world_.rollback_witnesses.empty();
}

void StoreMistakes::go_back_to(const Disk& disk, bool announced) {
  std::set<HostName> witnesses = announced ? std::set<HostName>{} : witnesses_against(disk);
  world_.log.reach("mistake", witnesses.empty() ? "backup restored" : "store rolled back");
  world_.log.trace("MISTAKE", "it is {}", witnesses.empty() ? "restored" : "rolled back");
  Disk replaced = start_store(witnesses.empty() ? restored_from(disk, world_.random.bits()) : disk);
  note_lost_writes(std::move(replaced), std::move(witnesses));
}

// The voters that can show it, if those are half of them, since every strict majority then includes one. Otherwise any.
std::set<HostName> StoreMistakes::witnesses_against(const Disk& disk) const {
  const cluster::ClusterRecord record = cluster_record_in(disk.entries);
  const std::set<HostName> voters = voters_in(disk.entries);
  std::set<HostName> witnesses;
  std::set<HostName> voting;
  for (const Host& host : world_.hosts) {
    if (!is_beyond(host.position(), record, disk.revision)) continue;
    witnesses.insert(host.name());
    if (voters.contains(host.name())) voting.insert(host.name());
  }
  return 2 * voting.size() < voters.size() ? witnesses : voting;
}

void StoreMistakes::note_lost_writes(Disk replaced, std::set<HostName> witnesses) {
  replaced_ = std::move(replaced);
  world_.rollback_witnesses = std::move(witnesses);
  world_.witnesses.tell(&Witness::on_writes_lost);
}

void StoreMistakes::on_generation(const cluster::ClusterRecord& /*after*/) {
  world_.rollback_witnesses.clear();
}

StoreMistakes::Disk StoreMistakes::visit(Disk disk) {
  const store::Revision revision = disk.revision;
  stop_store();
  Disk own = start_store(std::move(disk));
  world_.run_for(world_.random.spread(100ms, 8s));
  if (world_.store.revision() != revision) world_.log.violate("promise 7", "a store that is not ours was written to");
  return own;
}

void StoreMistakes::stop_store() {
  const double controllers_stopped = world_.random.one_of({0.0, 0.5, 1.0, 1.0});
  const double agents_stopped = world_.random.one_of({0.0, 0.5, 1.0, 1.0});
  const double hosts_wiped = world_.random.one_of({0.0, 0.0, 0.3});
  world_.log.trace("MISTAKE", "the store stops");
  world_.store.hold_down(true);
  const Duration down_for =
      world_.random.chance(0.3) ? world_.random.spread(1ms, kUsualSwap) : kUsualSwap + world_.random.up_to(2s);
  for (Controller& controller : world_.controllers) {
    if (!world_.random.chance(controllers_stopped)) continue;
    controller.stop(/*power_lost=*/false);
    world_.after(world_.random.up_to(2 * down_for), [&controller] { controller.start(); });
  }
  for (Host& host : world_.hosts) {
    if (world_.random.chance(hosts_wiped) && world_.may_lose_disk(host)) {
      // The worst case: a host that can show nothing is among the first to attach.
      host.wipe_disk();
      host.crash(/*power_lost=*/true);
      host.start_agent();
      continue;
    }
    if (!world_.random.chance(agents_stopped)) continue;
    host.stop_agent();
    world_.after(world_.random.up_to(3 * down_for), [&host] { host.start_agent(); });
  }
  world_.run_for(down_for);
}

StoreMistakes::Disk StoreMistakes::start_store(Disk disk) {
  Disk before = world_.store.swap_disk(std::move(disk));
  world_.records.read_again(world_.store);
  for (Host& host : world_.hosts) {
    if (!world_.reserves_name_of(host)) host.stop_clone();
  }
  world_.store.hold_down(false);
  world_.log.trace("MISTAKE", "the store is up, at revision {}", world_.store.revision());
  return before;
}

}  // namespace baton::simulator
