// Gives the VMs that arrive at a host their turns to pause, and clears the host's link for the pauses that need it.
//
// A turn that needs quiet has three steps. The host's other sources are sent `Quiet`; each answers `Quieted`, with the
// number of chunks that it has sent; and once those have arrived, the turn's own source hears of it. The guest runs
// until then.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "host/links.h"
#include "migration/protocol/destination.h"
#include "transport/receiving/pause_turns.h"

namespace baton::host {

class Switchovers {
 public:
  Switchovers(const transport::Tuning& tuning, transport::Peers& peers, const Links& links)
      : peers_(peers), links_(links), turns_(tuning.slack) {}

  // Call whenever an arriving VM may have changed. Without `may_have_turn`, it stays out of the line.
  void follow(Time now, const VmName& vm, std::optional<LinkId> link, const migration::Destination& destination,
              bool may_have_turn);
  // Does nothing unless the VM was arriving.
  void remove(Time now, const VmName& vm);
  void on_quieted(LinkId link, const peer::Quieted& quieted);

  // The VMs whose turn has come since the last call.
  std::vector<VmName> grant(Time now);
  // The VMs that wait for quiet, and now have it.
  std::vector<VmName> cleared(Time now) const;
  size_t arriving() const { return arrivals_.size(); }

 private:
  struct Arrival {
    std::optional<LinkId> link;
    // It neither has a turn nor waits for one.
    bool in_precopy = false;
    // Another source's pause has held that up at some time.
    bool was_silenced = false;
  };
  // An arrival that needs the other links to be quiet.
  struct Need {
    LinkId link;
    Time until{};
    // Its source has yet to hear of the turn.
    bool waits = false;
  };
  // What the source on one link has been told.
  struct Hold {
    Time until{};
    // Of the latest `Quiet` that asked for an answer; and that answer.
    uint64_t number = 0;
    std::optional<uint64_t> chunks_before;
    // When it was first asked since it was last heard from.
    Time asked_at = kNever;
  };

  void tell_sources(Time now);
  bool is_quiet(Time now, LinkId id) const;
  bool is_held_up(const Arrival& arrival) const;

  transport::Peers& peers_;
  const Links& links_;
  transport::PauseTurns turns_;
  transport::QuietShare share_;
  std::map<VmName, Arrival> arrivals_;
  std::map<VmName, Need> needs_;
  std::map<LinkId, Hold> holds_;
};

}  // namespace baton::host
