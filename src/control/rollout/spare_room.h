// The share of the fleet's slots, memory and devices that is free, for the reserves of fencing and of a rollout.
//
// It adds up what placement has to give, so room that is held or kept for a VM is not free. Nor is the room that the
// VMs of draining hosts have yet to be given.
#pragma once

#include <array>
#include <unordered_map>

#include "control/placement/placement.h"
#include "control/state/context.h"

namespace baton::control {

class SpareRoom : public Fleet::Listener {
 public:
  SpareRoom(Context& context, Placement& placement);

  // Of the scarcest of the three, once these hosts are cordoned, and their VMs and those of the hosts that are draining
  // have moved. The first call counts the whole fleet, and the totals follow each change from then on.
  // `returning` are cordoned hosts that are taken to be empty and back in service by then.
  double percent_without(const Names& hosts, const Resources& also_taken = {}, const Names& returning = {});

  // For a transaction that was checked against a reserve. It fails if another controller may have used that room.
  void book_for_vm(store::Transaction& transaction) const;
  // No hold counts the hosts that this one takes out, so it also stops this controller's own creations.
  void book_for_hosts(store::Transaction& transaction) const;

  // A stream of bookings would starve anyone who is further from the store. So one who has tried in vain for a while
  // takes a turn, during which the others wait. That only spares conflicts: the conditions hold as ever.
  enum class Booker { kCreations, kRollout };
  void on_conflict(Booker booker, Time trying_since);
  bool is_anothers_turn(Booker booker) const;

 private:
  using Amounts = std::array<double, 3>;
  // A resource that a host does not limit counts as 0.
  struct Share {
    Amounts capacity{};
    // Negative for a host that is draining: the room that its VMs have yet to be given.
    Amounts free{};
  };

  void on_drain(const Drain& drain) override;
  void on_other_record(const std::string& key, const std::string* value, Revision revision) override;
  void recount(const Host& host);
  std::string turn_of(Booker booker) const;

  Context& context_;
  const Placement& placement_;
  bool counting_ = false;
  std::unordered_map<const Host*, Share> shares_;
  Share total_;
  // As in Host.
  store::Entry booking_;
  Revision booked_since_ = 0;
  // The value of the key that began the latest turn.
  std::string turn_;
  Time turn_ends_ = Time::min();
  bool is_taking_a_turn_ = false;
};

}  // namespace baton::control
