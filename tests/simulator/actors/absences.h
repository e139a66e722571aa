// A scenario's spare hosts, which go off or fall silent for the rest of a trial, and which nobody fences.
//
// That is no fault, and excuses nothing. Baton assumes only that they and the liar are a strict minority of the voters.
// So if fences of other hosts make them more than that while a majority is awaited, one of them comes back.
#pragma once

#include "tests/simulator/actors/client.h"
#include "tests/simulator/scenario.h"

namespace baton::simulator {

class Absences {
 public:
  Absences(World& world, const Scenario& scenario);

  const std::vector<Host*>& spares() const { return spares_; }
  // Some time later an operator may remove it, if it is empty.
  void leave(Host& host);
  // Call it before the world first runs. The host joins the cluster at come_back().
  void hold_back(Host& host);
  void come_back(Host& host);
  void all_come_back();

 private:
  void keep_a_minority();
  void remove(Host& host);

  World& world_;
  Client client_{world_, "technician"};
  std::vector<Host*> spares_;
  std::map<HostName, std::function<void()>> ways_back_;
};

}  // namespace baton::simulator
