// How long operators' caps have been taken up by state that had to be sent once, whatever the service did.
//
// It goes by the caps in the store and the sizes in the VMs' specs. Padding never counts, nor does anything that a
// migration sends beyond its VM's size, in later rounds or later attempts.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

class CapUsage {
 public:
  explicit CapUsage(const World& world) : world_(world) {}

  void on_state_sent(const Place& place, Bytes bytes);
  // How far back one must go to find `wanted` time in which other migrations did not take up a cap on this one.
  Duration time_that_leaves(Duration wanted, const v1::Migration& migration) const;

 private:
  struct Use {
    Time at;
    std::string migration;
    Duration length;
  };

  // By key in the store, whether or not a cap is set there.
  std::map<std::string, Rate> caps_on(const v1::Migration& migration) const;

  const World& world_;
  // By migration.
  std::map<std::string, Bytes> sent_;
  // By cap, oldest first.
  std::map<std::string, std::vector<Use>> uses_;
};

}  // namespace baton::simulator
