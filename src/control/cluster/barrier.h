// Waits until the mirror holds everything that any controller had confirmed when the wait began, and until the
// cluster clock is set. Only the store can say so. One empty transaction serves all who are waiting.
#pragma once

#include <deque>
#include <functional>

#include "control/cluster/membership.h"

namespace baton::control {

class Barrier : public Fleet::Listener {
 public:
  explicit Barrier(Context& context);

  // `done` gets false if that could not be made sure of within a few seconds.
  void await(std::function<void(bool)> done);
  // From now on it follows the store's answers, so that `out_of_touch` is known even if nobody calls.
  void start() { keep_in_touch(); }
  // The store has not confirmed the mirror for a few seconds and `longer`, or ever.
  bool out_of_touch(Duration longer = {}) const;
  // The mirror holds everything that had been confirmed that long ago. Never so while out of touch.
  bool is_fresh_within(Duration age) const;
  // For how long this controller has been keeping up; zero if it is not. The store's answers and its watch wait for the
  // same threads as hosts' messages do, so this ends with any delay that would keep a host from being heard or let in.
  Duration prompt_for() const;

 private:
  struct Waiter {
    uint64_t number = 0;
    Time since;
    std::function<void(bool)> done;
  };
  // The waiters numbered below `before` may go once the mirror has reached `revision`.
  struct Mark {
    uint64_t before = 0;
    Revision revision = 0;
  };

  void on_caught_up() override;
  void advance();
  void ask_store();
  void keep_in_touch();
  void follow_answers();

  Context& context_;
  Alarm alarm_;
  Alarm keep_in_touch_;
  // Those that the mirror has yet to reach.
  std::deque<Context::Answer> answers_;
  // The mirror holds everything that had been confirmed by then.
  Time fresh_as_of_ = Time::min();
  Time late_at_;
  std::deque<Waiter> waiters_;
  std::deque<Mark> marks_;
  uint64_t next_ = 0;
  // The waiters below each of these have an answer from the store, and may go.
  uint64_t marked_ = 0;
  uint64_t passed_ = 0;
  Time ask_after_ = Time::min();
};

}  // namespace baton::control
