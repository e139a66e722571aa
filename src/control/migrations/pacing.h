// In what order a draining host's VMs leave, and how many attempts it should have open: enough that its link never
// idles, and no more, since an attempt's deadline runs, and its state gets dirty again, while it waits.
#pragma once

#include <set>
#include <vector>

#include "control/hosts/reports.h"

namespace baton::control {

// Puts the VM that should leave next last. Those whose devices load slowly go first, since other VMs can use the link
// meanwhile; then big ones, which leaves short ones for the end. One of each untried likeness goes before them all,
// unless one is on its way already (`scouted`). All of that is among VMs of one priority.
void order_departures(std::vector<const Vm*>& queue, std::set<Likeness> scouted, const Reports& reports);

// Whether a single migration of `size`, behind `ahead` on a link of that rate, should still be done well within its
// deadline. If not, it had better stay queued, where its deadline does not run.
bool can_meet_deadline(Bytes size, Bytes ahead, Rate rate, Duration deadline);

// Whether a host's report differs from its last in a way that may let a drain open one more.
bool may_call_for_an_attempt(const cluster::Backlog& last, const cluster::Backlog& backlog);

class Pipeline {
 public:
  Pipeline() = default;
  // `open` holds the size of each attempt that is open from the host, newest first. Those that the backlog cannot
  // have counted are taken to be wholly unsent. `ended` attempts have ended since it was reported.
  Pipeline(const cluster::Backlog& backlog, const std::vector<Bytes>& open, uint64_t ended);

  bool has_room_for(Bytes size, Duration deadline) const;
  // How far ahead of its turn an attempt should be opened; and whether the link will idle unless one is opened now.
  Duration lead() const;
  bool is_running_dry() const;
  size_t unsent_attempts() const { return unsent_attempts_; }
  void add(Bytes size);
  Bytes unsent_bytes() const { return unsent_bytes_; }

 private:
  size_t unsent_attempts_ = 0;
  size_t fewest_unsent_ = 0;
  size_t most_unsent_ = 0;
  Bytes unsent_bytes_;
  Rate rate_;
  Duration longest_load_{};
};

}  // namespace baton::control
