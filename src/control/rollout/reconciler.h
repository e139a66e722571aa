// Runs rollouts, at the planner: begins hosts as the limits allow, and follows their drains. It decides from the
// mirror alone, so a new planner carries on where the last one stopped.
#pragma once

#include <optional>

#include "control/cluster/membership.h"
#include "control/rollout/spare_room.h"
#include "control/status/views.h"

namespace baton::control {

class RolloutReconciler : public Fleet::Listener {
 public:
  struct Helpers {
    const Membership& membership;
    const Reports& reports;
    const Views& views;
    const Placement& placement;
    SpareRoom& spare_room;
  };

  RolloutReconciler(Context& context, Helpers helpers);

 private:
  enum class Retry { kByItself, kOnResume };

  void on_rollout() override;
  void pass();
  void review(const Rollout& rollout, const Host& host);
  void begin_hosts(const Rollout& rollout);
  std::vector<const Host*> next_candidates(const Rollout& rollout, size_t most);
  bool can_be_tried(const Rollout& rollout, const Host& host);
  bool has_room_for(const Rollout& rollout, const std::vector<const Host*>& more) const;
  void block_if_no_room_will_come(const Rollout& rollout, const Host& host);
  void start_drains(const Rollout& rollout, const std::vector<const Host*>& hosts);
  void block(const Rollout& rollout, const Host& host, const std::string& reason, Retry retry);
  // Lifts the host's cordon, and writes its next step. With none, it leaves the rollout.
  void release(const Rollout& rollout, const Host& host, const std::optional<cluster::RolloutStepRecord>& next);
  void finish_if_done(const Rollout& rollout);
  void erase_if_old(const Rollout& rollout);
  void commit(const Rollout& rollout, store::Transaction transaction);

  Context& context_;
  Helpers helpers_;
  size_t in_flight_ = 0;
  // No sooner than these.
  Time next_pass_;
  Time next_search_;
  // Racks take turns, and so do the hosts of each, so that one which has to wait holds up no other.
  std::string last_rack_;
  std::map<std::string, std::string> last_host_by_rack_;
  Alarm alarm_;
};

}  // namespace baton::control
