// Work that a supervisor does again and again, on a thread of its own so that it goes on watching etcd.
#pragma once

#include <functional>
#include <future>
#include <stdexcept>

#include "base/log.h"
#include "base/units.h"

namespace baton::member {

// Destroying or replacing it waits for a run that is under way.
class PeriodicTask {
 public:
  // Starts `work` if the last run has ended, and began at least `interval` ago. If it throws, `failure` is logged.
  void run_if_due(Duration interval, const char* failure, std::function<void()> work) {
    const Time now = Time::clock::now();
    if (now < due_at_ || (run_.valid() && run_.wait_for(0s) != std::future_status::ready)) return;
    due_at_ = now + interval;
    run_ = std::async(std::launch::async, [failure, work = std::move(work)] {
      try {
        work();
      } catch (const std::runtime_error& error) {
        log::warning(failure, {{"error", error.what()}});
      }
    });
  }

 private:
  Time due_at_;
  std::future<void> run_;
};

}  // namespace baton::member
