// Runs rollouts, at the planner: begins hosts as the limits allow, and follows their drains. It decides from the
// mirror alone, so a new planner carries on where the last one stopped.
#pragma once

#include <functional>
#include <optional>

#include "control/cluster/membership.h"
#include "control/migrations/recovery_room.h"
#include "control/rollout/host_queue.h"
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
    RecoveryRoom& recovery_room;
    std::function<uint32_t()> percent_for_restarts;
  };

  RolloutReconciler(Context& context, Helpers helpers);

  void on_planner_changed() { on_rollout(); }
  // Something has changed that bears on whether the host is empty and safe to reboot.
  void reconsider(const Host& host);

 private:
  enum class Retry { kByItself, kOnceAnotherIsDone, kOnResume, kOnResumeAfterFailure };

  void on_rollout() override;
  void on_rollout_step(const Host& host) override { review_soon(host); }
  void on_host(const Host& host) override { review_soon(host); }
  void on_host_load(const Host& host) override { reconsider(host); }
  void on_drain(const Drain& drain) override;

  void review_soon(const Host& host);
  void pass();
  void sweep(size_t most);
  void review(const Rollout& rollout, const Host& host);
  // A new drain and its cordon take the place of the step's, in one write.
  void drain_again(const Rollout& rollout, const Host& host);
  void call_off_retry(const Rollout& rollout, const Host& host);
  void unblock_if_mended(const Rollout& rollout, const Host& host);
  void begin_hosts(const Rollout& rollout);
  // Gives one failed host back to the workers. Returns false if none can be.
  bool retry_a_host(const Rollout& rollout);
  std::vector<const Host*> next_candidates(const Rollout& rollout, size_t most);
  bool can_be_tried(const Rollout& rollout, const Host& host);
  Placement::Unplaced vms_without_room(const Names& hosts, const Names& landing) const;
  bool has_room_for(const Rollout& rollout, const std::vector<const Host*>& more) const;
  void block_if_no_room_will_come(const Rollout& rollout, const Host& host);
  void start_drains(const Rollout& rollout, const std::vector<const Host*>& hosts);
  void halt(const Rollout& rollout);
  void block(const Rollout& rollout, const Host& host, const std::string& reason, Retry retry);
  // Lifts the host's cordon, and writes its next step. With none, it leaves the rollout.
  void release(const Rollout& rollout, const Host& host, const std::optional<cluster::RolloutStepRecord>& next);
  void finish_if_done(const Rollout& rollout);
  void erase_if_old(const Rollout& rollout);
  // `host` is null for a write that begins hosts, or that halts, ends or erases the rollout.
  void commit(const Rollout& rollout, const Host* host, store::Transaction transaction);

  Context& context_;
  Helpers helpers_;
  HostQueue queue_;
  std::set<const Host*, ByName> to_review_;
  bool reviews_whole_window_ = true;
  std::array<std::string, Rollout::kHostStates> last_swept_;
  // The emptying hosts that have a VM with no destination yet.
  Names unplaced_;
  // The `host` of each write that is in flight.
  std::set<const Host*> writing_;
  // That of the latest write with no `host`. The next would fail until the watch has brought it.
  Revision written_at_ = 0;
  // No sooner than these.
  Time next_pass_;
  Time next_search_;
  Time next_sweep_;
  // Since when its writes that book the reserve have not committed.
  Time booking_since_ = kNever;
  Alarm alarm_;
};

}  // namespace baton::control
