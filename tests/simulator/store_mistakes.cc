// Draws the mistakes, and checks that a store which is not the cluster's is left alone.
#include "tests/simulator/store_mistakes.h"

#include "control/keys.h"
#include "control/timelines.h"

namespace baton::simulator {
namespace {

// Nobody stops a store, replaces its disks and has it serve again any sooner.
constexpr Duration kShortestSwap = 2s;

MemoryStore::Disk disk_with(const std::vector<store::Transaction>& writes) {
  model::EventQueue queue;
  MemoryStore store(queue, 0);
  for (const store::Transaction& write : writes) store.write(write);
  return store.copy_disk();
}

// Whether a host that is fenced in the backup has run again since, or is about to.
bool has_returned_host(const MemoryStore::Disk& backup, World& world) {
  return std::ranges::any_of(world.hosts, [&](Host& host) {
    const auto run = backup.entries.find(control::keys::kRun + host.name().value);
    return run != backup.entries.end() && run->second.value == control::keys::kFenced && host.node().powered;
  });
}

}  // namespace

void StoreMistakes::take_backup() {
  backups_.push_back(world_.store.copy_disk());
}

void StoreMistakes::make_one() {
  const Disk backup = world_.random.pick(backups_);
  const double draw = world_.random.share();
  if (draw < 0.1) {
    world_.log.reach("mistake", "foreign store");
    restart_on(visit(disk_with({control::create_cluster(ClusterId{"another"}, world_.random.bits())})));
  } else if (draw < 0.2) {
    world_.log.reach("mistake", "empty store");
    restart_on(visit({}));
  } else if (draw < 0.3) {
    world_.log.reach("mistake", "cluster created again");
    visit({});
    backups_.clear();
    world_.store.create_cluster();
  } else if (draw < 0.5 || has_returned_host(backup, world_)) {
    // docs/limits.md: only a restore that Baton is told of is safe if a host has returned from a fence since.
    restore(backup);
  } else {
    roll_back(backup);
  }
}

void StoreMistakes::roll_back(const Disk& backup) {
  world_.log.reach("mistake", "store rolled back");
  restart_on(backup);
}

// As `baton cluster restore` does, into a store whose revisions start again.
void StoreMistakes::restore(const Disk& backup) {
  world_.log.reach("mistake", "backup restored");
  store::Transaction contents;
  for (const auto& [key, entry] : backup.entries) {
    if (control::keys::is_restored(key)) contents.puts.push_back(entry);
  }
  const auto record = control::parse_cluster_record(backup.entries.at(control::keys::kCluster));
  const auto last = control::begin_timeline(control::without_generation(record), 0, world_.random.bits());
  restart_on(disk_with({contents, last}));
}

StoreMistakes::Disk StoreMistakes::visit(Disk disk) {
  const store::Revision revision = disk.revision;
  Disk own = restart_on(std::move(disk));
  world_.run_for(world_.random.spread(100ms, 8s));
  if (world_.store.revision() != revision) world_.log.violate("promise 7", "a store that is not ours was written to");
  return own;
}

StoreMistakes::Disk StoreMistakes::restart_on(Disk disk) {
  const double controllers_stopped = world_.random.one_of({0.0, 0.5, 1.0, 1.0});
  const double agents_stopped = world_.random.one_of({0.0, 0.5, 1.0, 1.0});
  world_.log.trace("MISTAKE", "the store stops, to start again at revision {}", disk.revision);
  world_.store.hold_down(true);
  const Duration down_for = kShortestSwap + world_.random.up_to(2s);
  for (Controller& controller : world_.controllers) {
    if (!world_.random.chance(controllers_stopped)) continue;
    controller.stop(/*power_lost=*/false);
    world_.after(world_.random.up_to(2 * down_for), [&controller] { controller.start(); });
  }
  for (Host& host : world_.hosts) {
    if (!world_.random.chance(agents_stopped)) continue;
    host.stop_agent();
    world_.after(world_.random.up_to(3 * down_for), [&host] { host.start_agent(); });
  }
  world_.run_for(down_for);
  Disk before = world_.store.swap_disk(std::move(disk));
  world_.records.read_again(world_.store);
  // docs/limits.md: a store with no record of a host cannot tell it from its clone.
  for (Host& host : world_.hosts) {
    if (!world_.records.hosts.contains(host.name().value)) host.stop_clone();
  }
  world_.store.hold_down(false);
  world_.log.trace("MISTAKE", "the store is up");
  return before;
}

}  // namespace baton::simulator
