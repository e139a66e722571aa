// What an operator can do to a store: start it empty, or on another cluster's disks, or on an old copy of its own.
#pragma once

#include "tests/simulator/world.h"

namespace baton::simulator {

class StoreMistakes {
 public:
  explicit StoreMistakes(World& world) : world_(world) {}

  // Keeps a copy of the store's disks, from which any later mistake may restore it.
  void take_backup();
  // Runs the world until one mistake has been made, and the store holds this cluster again.
  void make_one();

 private:
  using Disk = MemoryStore::Disk;

  // Stops the store, and perhaps the controllers and some agents, and starts all again. Returns the disk that it had.
  Disk restart_on(Disk disk);
  // The same, with a disk that nothing may write to.
  Disk visit(Disk disk);
  void roll_back(const Disk& backup);
  void restore(const Disk& backup);

  World& world_;
  std::vector<Disk> backups_;
};

}  // namespace baton::simulator
