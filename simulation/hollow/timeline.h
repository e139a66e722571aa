// The timers of every host in the process, in one heap behind one timer of the event loop.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <vector>

#include "simulation/model/environment.h"

namespace baton::hollow {

class Timeline {
 public:
  // One host's tasks. They can be frozen, as SIGSTOP would freeze its processes. It must outlive them.
  class Lane final : public model::Scheduler {
   public:
    explicit Lane(Timeline& timeline) : timeline_(timeline) {}

    Time now() const override { return std::chrono::steady_clock::now(); }
    void at(Time time, std::function<void()> task) override { timeline_.add(time, *this, std::move(task)); }
    void soon(std::function<void()> task) { at(now(), std::move(task)); }

    // What comes due meanwhile is kept: no more than the host's timers, and what its peers' windows let them send.
    void freeze() { frozen_ = true; }
    void thaw();

   private:
    friend Timeline;

    void run(std::function<void()> task);

    Timeline& timeline_;
    bool frozen_ = false;
    std::vector<std::function<void()>> held_;
  };

  explicit Timeline(boost::asio::io_context& io) : timer_(io) {}

  // The longest that a task has been kept waiting since the last call. If it is large, the process is overloaded.
  Duration take_worst_lag() { return std::exchange(worst_lag_, {}); }

 private:
  struct Entry {
    Time time;
    uint64_t number;
    Lane* lane;
    std::function<void()> task;

    bool operator>(const Entry& other) const { return std::tie(time, number) > std::tie(other.time, other.number); }
  };

  void add(Time time, Lane& lane, std::function<void()> task);
  void set_timer();
  void run_due_tasks();

  boost::asio::steady_timer timer_;
  std::vector<Entry> heap_;
  uint64_t last_number_ = 0;
  Time timer_set_for_ = kNever;
  Time rest_until_;
  bool running_ = false;
  Duration worst_lag_{};
};

}  // namespace baton::hollow
