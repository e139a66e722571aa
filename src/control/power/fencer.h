// Fences silent hosts through their power devices. Only the planner does. tests/spin/power.pml models this.
//
//   silent --> read the devices --off--> wait --> read again --off--> fence
//                     |                               ^
//                     on --> wait, brakes --> store the intent --> cut
//
// A fence rests on nothing but a reading of "off" that began after the run was on record. So a cut that failed, or a
// planner that died, leaves nothing to undo: the next reading decides. The intent is in the host's record, where it
// keeps the host's agents out until no cut can arrive any more.
#pragma once

#include <memory>

#include "control/hosts/reports.h"
#include "control/power/brakes.h"
#include "control/power/device_calls.h"
#include "control/power/schedule.h"
#include "control/power/second_opinion.h"

namespace baton::control {

// The agents are killed after the first, and a device is taken to have acted on what they sent within the second.
inline constexpr Duration kLongestCut = 60s;
inline constexpr Duration kLongestDeviceDelay = 60s;

class Fencer : private Fleet::Listener {
 public:
  struct Helpers {
    const Membership& membership;
    const Reports& reports;
    const PowerTable& table;
    DeviceCalls& calls;
    SecondOpinion& second_opinion;
    Brakes& brakes;
  };

  Fencer(Context& context, Helpers helpers);

  void on_host(const Host& host) override;
  void on_planner_changed() { schedule_.on_planner_changed(); }
  // The highest priority of a VM whose host has been read as off, and will be fenced within seconds.
  int32_t priority_awaited() const { return ranks_.empty() ? INT32_MIN : *ranks_.rbegin(); }

 private:
  // One absence of one run, with one set of devices. It is dropped if any of those changes.
  struct Suspect {
    const Host& host;
    const std::string identity;
    // A reading, a cut or a fence is under way.
    bool busy = false;
    std::vector<MethodResult> reading;
    // When the latest reading ended; and its method, if it was of one alone.
    Time read_at = Time::min();
    std::string read_alone;
    bool was_read_as_off = false;
    // Since when every reading has said so.
    Time off_since = kNever;
    // Since when nothing has stood in the way of its next cut but the age of readings.
    std::optional<Time> ready_since;
    // An agent last asked for the host's name then.
    Time called_at = Time::min();
    bool was_in_partition = false;
    Time partition_ends = Time::min();
    size_t cuts_tried = 0;
    Time next_cut = Time::min();
    // Present once the latest cut has been confirmed: HostRecord.cut_pending_until as that cut found it, and left it.
    std::optional<std::pair<uint64_t, uint64_t>> confirmed_cut;
    Time next_hold_write = Time::min();
    // While it is about to be fenced: the highest priority of its VMs.
    std::optional<std::multiset<int32_t>::iterator> rank;

    // The method that shows the host to be off, unless another device says otherwise.
    const MethodResult* off_by() const;
    bool confirmed_cut_is_pending() const;
  };
  using Ref = std::weak_ptr<Suspect>;

  void on_host_load(const Host& host) override;
  void count(Suspect& suspect);
  void review(const Host& host);
  // Takes the next step if there is one, and otherwise says why not, unless that is only time.
  std::optional<PowerHold> advance(Suspect& suspect);
  std::optional<PowerHold> cut_unless_braked(Suspect& suspect, const SecondOpinion::Opinion& opinion);
  // For a host that reads off. Returns true unless the device that was cut can be taken to be this host's.
  bool doubt_cut(Suspect& suspect);
  std::optional<PowerHold> partition_around(Suspect& suspect) const;
  bool may_be_booting(const Suspect& suspect, const SecondOpinion::Opinion& opinion) const;
  Duration wait_left(const Host& host) const;
  // Each returns whether the readings are fresh enough to act on, and has them renewed if not.
  bool ensure_fresh(Suspect& suspect, const MethodResult& result);
  bool ensure_others_are_still_off(Suspect& suspect);
  // All its usable methods, unless one is described.
  void read(Suspect& suspect, const std::string& alone = {});
  void record_intent(Suspect& suspect, const v1::PowerMethod& method);
  void cut(Suspect& suspect, const v1::PowerMethod& method, Time deadline, std::pair<uint64_t, uint64_t> pending);
  void set_about_to_be_fenced(Suspect& suspect, bool soon);
  void record_cut_as_done(Suspect& suspect);
  void fence(Suspect& suspect);
  void record_hold(Suspect& suspect, const PowerHold& hold);
  void record_read_as_off(Suspect& suspect);
  void write_row(Suspect& suspect, const cluster::PowerRecord& record, const std::string& why);
  Ref ref(const Suspect& suspect) const { return suspects_.at(&suspect.host); }

  Context& context_;
  const Helpers helpers_;
  std::unordered_map<const Host*, std::shared_ptr<Suspect>> suspects_;
  HostSchedule schedule_;
  // Whose power is being cut. One at a time, since each counts on the room that is left.
  Ref being_cut_;
  size_t hold_writes_ = 0;
  std::multiset<int32_t> ranks_;
};

}  // namespace baton::control
