// Gives the VMs that are down first call on room, the most urgent first.
//
// Every controller works this out from its mirror and keeps the room in its placement, so that no new VM, migration or
// rollout gets it before the planner has given the VM its host. Only room that the VM fits, or will fit once others
// have moved, is kept. So one that fits nowhere holds up nothing.
//
// The work follows what has changed, however many VMs are down: see journal/vms-that-are-down.md.
#pragma once

#include "control/placement/placement.h"
#include "control/state/context.h"

namespace baton::control {

class RecoveryRoom : private Fleet::Listener {
 public:
  // While it lives, the room that was kept for one VM is free, so that the planner can place that VM afresh.
  class Turn {
   public:
    Turn(RecoveryRoom& room, const Vm& vm);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

   private:
    RecoveryRoom& room_;
    const Vm& vm_;
    bool had_room_ = false;
  };

  RecoveryRoom(Context& context, Placement& placement);

  // Whatever is about to take room calls this first.
  void update();
  // The VM is down, and no room is free for it. Once that may have changed, `on_news` hears of it.
  bool lacks_room(const Vm& vm) const;
  std::function<void(const Vm&)> on_news = [](const Vm&) {};

 private:
  // The urgency, negated, and the VM's name.
  using Rank = std::pair<int32_t, std::string>;
  // The worst first.
  enum class Outlook : uint8_t {
    kNoRoom,
    // Other VMs could move aside.
    kCanBeMade,
    kOnItsWay,
    kFree,
    // It is new, or may not start yet, or the planner has taken room for it.
    kNotSought,
  };
  struct Prospect {
    Outlook outlook = Outlook::kNoRoom;
    // Its host is null unless there is room to keep.
    Clearing room;
  };
  // Claims that lack room wait in lines. Those of one line differ only in their memory, and the smallest is first. So
  // what does not help one will not help any behind it, unless that one may not use some hosts.
  struct Line {
    int32_t minus_urgency = 0;
    Outlook outlook = Outlook::kNoRoom;
    Need but_for_memory;

    auto operator<=>(const Line&) const = default;
  };
  // The memory, and the VM's name.
  using Place = std::pair<int64_t, std::string>;
  struct Claim {
    const Vm* vm = nullptr;
    std::string group;
    // As of the last search, as is `place`.
    Outlook outlook = Outlook::kNotSought;
    std::optional<std::pair<Line, Place>> place;
    // Null unless room is kept.
    const Host* host = nullptr;
    HoldId hold;
    // For the VMs that would have to move aside.
    std::vector<HoldId> holds_for_others;
  };
  // Why a claim is to be looked at.
  struct Due {
    bool may_be_outdated = false;
    bool is_offered_room = false;
  };
  struct Vacancy {
    Resources now;
    Resources expected;

    bool operator==(const Vacancy&) const = default;
  };

  static Rank rank_of(const cluster::VmRecord& record);

  void on_host(const Host& host) override;
  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void before_room_changes(const Host& host);
  void on_release(const HoldId& hold);
  void judge(const Vm& vm);
  void forget(const cluster::VmRecord& record);
  void doubt(const Rank& rank);
  void doubt(const Names& vms);
  void renew_some();

  Vacancy vacancy_on(const Host& host) const { return {placement_.free_on(host), placement_.expected_on(host)}; }
  // `by_others` is false if only this object has changed the room since the last call.
  void follow_changes(bool by_others);
  // Returns whether the host may now have room for a claim that lacks it.
  bool follow_change(const Host& host, const Vacancy& before, bool by_others);
  void offer_room_to_every_line();
  void review(const Rank& rank, Claim& claim, Due due);
  bool stands(const Claim& claim) const;
  const Host* free_host_for(const Vm& vm, const Wish& wish) const;
  Prospect prospect_for(const Vm& vm, const Wish& wish) const;
  void seek(const Rank& rank, Claim& claim);
  // From up to `count` claims that are less urgent than `rank`. Returns false if none of them has any.
  bool take_room_back(const Rank& rank, size_t count);
  void keep(const Rank& rank, Claim& claim, const Clearing& room);
  void give_up(const Rank& rank, Claim& claim);
  void leave_line(Claim& claim);

  Context& context_;
  Placement& placement_;
  std::map<Rank, Claim> claims_;
  std::map<Line, std::set<Place>> lines_;
  // The claims for which room is kept, and the same by host.
  std::set<Rank> keepers_;
  std::map<const Host*, std::set<Rank>, ByName> keepers_on_;
  Index claims_by_group_;
  // Those that may not start until hosts have reported.
  Names awaiting_word_;

  std::map<Rank, Due> due_;
  // With what each had before.
  std::map<const Host*, Vacancy, ByName> changed_hosts_;
  Rank renewed_last_;
  Alarm update_alarm_;
  Alarm renewal_alarm_;
};

}  // namespace baton::control
