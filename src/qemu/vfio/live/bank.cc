// The devices go from running to quiet to stopped and back one step at a time, and all finish a step before any begins
// the next. A driver that refuses to slow its device ends the attempt. No device is ever reset.
#include "qemu/vfio/live/bank.h"

#include <sys/eventfd.h>

#include <condition_variable>
#include <deque>
#include <future>
#include <thread>

#include "base/check.h"
#include "base/system_error.h"
#include "hypervisor/backends.h"
#include "hypervisor/handover/failure.h"

namespace baton::qemu::vfio {
namespace {

constexpr Duration kLongestSilence = hypervisor::kLongestSilenceOfQemu;

// Returns the driver's first refusal, if any. A device that still has its state is asked again for a while, since its
// guest would be lost with it.
std::string insist(Function& function, Activity activity) {
  constexpr int kMostTries = 100;
  constexpr Duration kBetweenTries = 50ms;
  std::string refusal;
  for (int tries = 1;; ++tries) {
    try {
      function.enter(activity);
      return refusal;
    } catch (const StateLost&) {
      throw;
    } catch (const std::runtime_error& error) {
      if (refusal.empty()) refusal = error.what();
    }
    if (tries > 1 && function.runs()) return refusal;
    if (function.is_broken() || tries == kMostTries) throw StateLost("has lost the guest's state: it " + refusal);
    if (tries > 1) std::this_thread::sleep_for(kBetweenTries);
  }
}

}  // namespace

// Its thread shares it, since a call that hangs may outlast the bank.
struct Bank::Worker {
  struct Outcome {
    std::function<void()> then;
    std::exception_ptr error;
  };

  Worker(std::unique_ptr<Driver> driver, std::shared_ptr<const Descriptor> bell)
      : function(std::move(driver)), bell(std::move(bell)) {}

  void serve() {
    std::unique_lock lock(mutex);
    while (wake.wait(lock, [this] { return is_over || !jobs.empty(); }), !is_over) {
      const Job job = std::move(jobs.front());
      jobs.pop_front();
      lock.unlock();
      Outcome outcome;
      try {
        outcome.then = job(function);
      } catch (const std::exception&) {
        outcome.error = std::current_exception();
      }
      lock.lock();
      outcomes.push_back(std::move(outcome));
      ::eventfd_write(bell->get(), 1);
    }
  }

  std::deque<Outcome> take_outcomes() {
    const std::scoped_lock lock(mutex);
    return std::exchange(outcomes, {});
  }

  Function function;
  const std::shared_ptr<const Descriptor> bell;
  std::mutex mutex;
  std::condition_variable wake;
  std::deque<Job> jobs;
  std::deque<Outcome> outcomes;
  bool is_over = false;

  // Only the bank's thread uses these.
  std::thread thread;
  pid_t id = 0;
  size_t unanswered = 0;
  Time hangs_at = kNever;
};

Bank::Bank() = default;

Bank::~Bank() {
  for (const std::shared_ptr<Worker>& worker : workers_) {
    {
      const std::scoped_lock lock(worker->mutex);
      worker->is_over = true;
    }
    worker->wake.notify_one();
    worker->unanswered == 0 ? worker->thread.join() : worker->thread.detach();
  }
}

void Bank::adopt(std::vector<std::unique_ptr<Driver>> drivers) {
  BATON_CHECK(workers_.empty());
  bell_ = std::make_shared<Descriptor>(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!*bell_) throw_system_error("cannot make an eventfd");
  goal_ = activity_ = Activity::kRunning;
  for (std::unique_ptr<Driver>& driver : drivers) {
    const auto worker = std::make_shared<Worker>(std::move(driver), bell_);
    std::promise<pid_t> id;
    std::future<pid_t> known = id.get_future();
    worker->thread = std::thread([worker, id = std::move(id)]() mutable {
      id.set_value(::gettid());
      worker->serve();
    });
    worker->id = known.get();
    workers_.push_back(worker);
    times_to_change_.emplace_back();
  }
}

std::vector<pid_t> Bank::threads() const {
  std::vector<pid_t> ids;
  for (const std::shared_ptr<Worker>& worker : workers_) ids.push_back(worker->id);
  return ids;
}

void Bank::watch(hypervisor::Poller& poller) const {
  if (bell_) poller.watch(bell_->get());
  for (const std::shared_ptr<Worker>& worker : workers_) {
    if (worker->hangs_at > Time::clock::now()) poller.wake_by(worker->hangs_at);
  }
}

void Bank::on_wake(bool vcpus_are_stopped) {
  vcpus_are_stopped_ = vcpus_are_stopped;
  if (eventfd_t rings = 0; bell_) ::eventfd_read(bell_->get(), &rings);
  for (uint32_t device = 0; device < size(); ++device) {
    Worker& worker = *workers_[device];
    for (const Worker::Outcome& outcome : worker.take_outcomes()) {
      worker.hangs_at = --worker.unanswered == 0 ? kNever : Time::clock::now() + kLongestSilence;
      if (outcome.then) outcome.then();
      try {
        if (outcome.error) std::rethrow_exception(outcome.error);
      } catch (const StateLost& loss) {
        throw handover::DeviceFailure({device}, loss.what());
      } catch (const std::exception& error) {
        if (!trouble_) trouble_ = {device, error.what()};
      }
    }
  }
  advance();
}

void Bank::post(uint32_t device, Job job) {
  Worker& worker = *workers_.at(device);
  if (worker.unanswered++ == 0) worker.hangs_at = Time::clock::now() + kLongestSilence;
  {
    const std::scoped_lock lock(worker.mutex);
    worker.jobs.push_back(std::move(job));
  }
  worker.wake.notify_one();
}

bool Bank::idle() const {
  return std::ranges::all_of(workers_, [](const auto& worker) { return worker->unanswered == 0; });
}

std::vector<uint32_t> Bank::hung() const {
  std::vector<uint32_t> devices;
  for (uint32_t device = 0; device < size(); ++device) {
    if (Time::clock::now() >= workers_[device]->hangs_at) devices.push_back(device);
  }
  return devices;
}

void Bank::bring_to(Activity goal) {
  goal_ = goal;
  if (workers_.empty()) activity_ = goal;
  advance();
}

bool Bank::is_at(Activity activity) const {
  return workers_.empty() || (!is_changing() && activity_ == activity && (activity == Activity::kRunning || !trouble_));
}

void Bank::advance() {
  if (trouble_) goal_ = std::min(goal_, activity_);
  const bool slows = goal_ > activity_;
  if (steps_out_ > 0 || goal_ == activity_ || (slows && !vcpus_are_stopped_)) return;
  const int from = static_cast<int>(activity_);
  activity_ = static_cast<Activity>(slows ? from + 1 : from - 1);
  step_time_ = slows ? &slowing_.at(from) : &quickening_.at(from - 1);
  step_began_ = Time::clock::now();
  step(/*must_succeed=*/!slows);
}

void Bank::step(bool must_succeed) {
  for (uint32_t device = 0; device < size(); ++device) {
    ++steps_out_;
    post(device, [this, device, must_succeed, activity = activity_](Function& function) {
      std::string refusal;
      try {
        must_succeed ? void(refusal = insist(function, activity)) : function.enter(activity);
      } catch (const StateLost&) {
        throw;
      } catch (const std::runtime_error& error) {
        refusal = error.what();
      }
      return [this, device, refusal, time = function.time_to_change()] {
        times_to_change_[device] = time;
        if (!refusal.empty() && !trouble_) trouble_ = {device, refusal};
        if (--steps_out_ == 0 && step_time_) *std::exchange(step_time_, nullptr) = Time::clock::now() - step_began_;
      };
    });
  }
}

// It is no step, since a guest need not wait for a running device to leave precopy. Any other's next step ends its
// stream.
void Bank::end_saving() {
  for (uint32_t device = 0; device < size(); ++device) {
    post(device, [runs = activity_ == Activity::kRunning](Function& function) {
      function.end_saving();
      if (runs) insist(function, Activity::kRunning);
      return nullptr;
    });
  }
}

void Bank::begin_loading() {
  goal_ = activity_ = Activity::kStopped;
  for (uint32_t device = 0; device < size(); ++device) {
    post(device, [](Function& function) {
      function.begin_loading();
      return nullptr;
    });
  }
}

void Bank::end_loading() {
  BATON_CHECK(activity_ == Activity::kStopped);
  step(/*must_succeed=*/false);
}

Duration Bank::time_to_change() const {
  return workers_.empty() ? Duration{} : std::ranges::max(times_to_change_);
}

// Two changes of state here, and one as the destination's finishes loading.
Duration Bank::time_to_stop() const {
  const Duration change = time_to_change();
  return std::max(slowing_[0], change) + std::max(slowing_[1], change) + change;
}

// The step that is under way must end first, and leaving stop-copy takes a change more than starting does.
Duration Bank::time_to_undo() const {
  const Duration change = time_to_change();
  return std::max({slowing_[0], slowing_[1], change}) + std::max(quickening_[0] + quickening_[1], 3 * change);
}

}  // namespace baton::qemu::vfio
