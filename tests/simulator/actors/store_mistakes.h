// What an operator can do to a store: start it empty, or on another cluster's disks, or on an old copy of its own, or
// on the disks that an earlier mistake took out.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

class StoreMistakes final : public Witness {
 public:
  explicit StoreMistakes(World& world) : world_(world) { world.witnesses.add(*this); }

  // Keeps a copy of the store's disks, from which any later mistake may restore it.
  void take_backup();
  // Runs the world until one mistake has been made, and the store holds this cluster again.
  void make_one();
  // To the latest backup, unannounced, and stopping nothing but the store. Returns false if too few hosts could reveal
  // that, and so it was restored instead.
  bool roll_back();

 private:
  using Disk = MemoryStore::Disk;

  void on_generation(const cluster::ClusterRecord& after) override;

  // Stops the store, and perhaps the controllers and some hosts. All but the store start again by themselves.
  void stop_store();
  // Returns the disk that it had.
  Disk start_store(Disk disk);
  // Runs for a while on a disk that nothing may write to. Returns the disk that the store had.
  Disk visit(Disk disk);
  // The store must be stopped.
  void go_back_to(const Disk& disk, bool announced);
  // The hosts that would reveal a rollback to that disk; none if they are too few for Baton to be sure of hearing one.
  std::set<HostName> witnesses_against(const Disk& disk) const;
  void note_lost_writes(Disk replaced, std::set<HostName> witnesses = {});

  World& world_;
  std::vector<Disk> backups_;
  // What the latest mistake that lost writes took out of the store.
  std::optional<Disk> replaced_;
};

}  // namespace baton::simulator
