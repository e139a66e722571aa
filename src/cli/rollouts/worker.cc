// One loop renews leases, reports the commands that have ended, and takes more hosts.
#include "cli/rollouts/worker.h"

#include <fmt/core.h>
#include <unistd.h>

#include <list>
#include <random>
#include <thread>

#include "cli/hook.h"
#include "cli/output/rollout_views.h"
#include "cli/output/table.h"

namespace baton::cli {
namespace {

using Stub = Client::Stub;

constexpr Duration kLookEvery = 200ms;
constexpr Duration kLongestBackoff = 2s;
// A rollout that has had no host out for this long is stuck. The planner tries over 100 waiting hosts a second, and
// a new planner takes some seconds to take over.
constexpr Duration kLongestStandstill = 15s;
constexpr Duration kTimeToTryAHost = 10ms;

std::string new_key() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}", random(), random(), random());
}

void warn(const std::string& message) {
  fmt::print(stderr, "baton: {}\n", printable(message));
}

class Worker {
 public:
  Worker(Context& context, const std::string& name, const WorkerFlags& flags)
      : context_(context), client_(context.client()), flags_(flags), rollout_(client_.get(&Stub::GetRollout, name)) {}

  void run() {
    while (true) {
      jobs_.remove_if([this](Job& job) { return tend(job); });
      try {
        const bool may_take = jobs_.empty() || (jobs_.size() < flags_.parallel && Time::clock::now() >= take_at_);
        if (may_take && take()) continue;
        if (jobs_.empty() && has_nothing_to_wait_for()) return;
      } catch (const Error& error) {
        // To exit now would kill the commands that are in the middle of their maintenance.
        if (error.exit() != Exit::kUnreachable && jobs_.empty()) throw;
        take_at_ = try_again_after(error);
        for (Job& job : jobs_) job.in_doubt |= error.exit() != Exit::kUnreachable;
      }
      std::this_thread::sleep_for(kLookEvery);
    }
  }

 private:
  struct Job {
    std::string host;
    std::string lease;
    // When the last call that took or renewed the lease was first sent.
    Time renewed_at;
    std::unique_ptr<Hook> hook;
    std::string report_key = new_key();
    // Another call was refused, perhaps because the store has lost the lease too.
    bool in_doubt = false;
    // The lease is lost, and the command is being killed.
    bool given_up = false;
    Time call_at{};
  };

  // Returns when.
  Time try_again_after(const Error& error) {
    warn(std::string(error.what()) + ". Trying again");
    moving_at_ = Time::clock::now();
    return moving_at_ + std::min(kLongestBackoff, flags_.lease / 16);
  }

  // Controllers' clocks may differ a little, so a command is ended well before its lease.
  Time deadline_after(Time renewed_at) const { return renewed_at + flags_.lease - flags_.lease / 8; }
  std::string etag() { return client_.get(&Stub::GetCluster, "").etag(); }

  bool take() {
    v1::TakeRolloutHostRequest request;
    request.set_rollout(rollout_.name());
    request.set_worker(worker_name());
    request.set_lease_ms(to_ms(flags_.lease));
    request.set_idempotency_key(new_key());
    request.set_etag(etag());
    const Time sent = Time::clock::now();
    const v1::TakeRolloutHostResponse taken = client_.call(&Stub::TakeRolloutHost, request);
    rollout_ = taken.rollout();
    const bool has_hosts_out = rollout_.counts().emptying() + rollout_.counts().ready() > 0;
    if (has_hosts_out || rollout_.awaits_tenants() || rollout_.state() != v1::Rollout::RUNNING)
      moving_at_ = Time::clock::now();
    if (taken.host().empty() || Time::clock::now() >= deadline_after(sent)) return false;
    context_.say(fmt::format("{} is safe to reboot; running the command.\n", taken.host()));
    auto hook = std::make_unique<Hook>(Hook::Job{flags_.command, rollout_.name(), taken.host()}, deadline_after(sent));
    jobs_.push_back({taken.host(), taken.lease(), sent, std::move(hook)});
    return true;
  }

  // Returns whether the job is over.
  bool tend(Job& job) try {
    moving_at_ = Time::clock::now();
    const std::optional<Hook::Outcome>& outcome = job.hook->outcome();
    if (job.given_up) return outcome.has_value();
    if (Time::clock::now() < job.call_at) return false;
    if (!outcome) {
      if (job.in_doubt || Time::clock::now() - job.renewed_at > flags_.lease / 4) renew(job);
      return false;
    }
    if (outcome->expired) throw Error(Exit::kRefused, "its lease could not be renewed in time");
    report(job, outcome->failure);
    return true;
  } catch (const Error& error) {
    // A command runs on within its lease, unless a controller says that the lease is gone.
    const bool is_lost = error.exit() == Exit::kRefused || error.exit() == Exit::kNotFound;
    if (error.exit() == Exit::kUnreachable || (!is_lost && !job.hook->outcome())) {
      job.call_at = try_again_after(error);
      return false;
    }
    job.hook->end();
    job.given_up = true;
    warn(fmt::format("gave up {}: {}", job.host, error.what()));
    return false;
  }

  void renew(Job& job) {
    v1::RenewRolloutLeaseRequest request;
    request.set_rollout(rollout_.name());
    request.set_host(job.host);
    request.set_lease(job.lease);
    const Time sent = Time::clock::now();
    client_.call(&Stub::RenewRolloutLease, request);
    job.renewed_at = sent;
    job.in_doubt = false;
    job.hook->extend(deadline_after(sent));
  }

  void report(const Job& job, const std::string& failure) {
    v1::ReportRolloutHostRequest request;
    request.set_rollout(rollout_.name());
    request.set_host(job.host);
    request.set_lease(job.lease);
    request.set_state(failure.empty() ? v1::RolloutHost::DONE : v1::RolloutHost::FAILED);
    request.set_reason(failure);
    request.set_idempotency_key(job.report_key);
    request.set_etag(etag());
    context_.say(outcome(client_.call(&Stub::ReportRolloutHost, request)));
  }

  bool has_nothing_to_wait_for() const {
    if (is_over(rollout_) || rollout_.state() == v1::Rollout::HALTED) return true;
    const uint32_t waiting = rollout_.counts().pending() + rollout_.counts().blocked();
    return Time::clock::now() - moving_at_ > kLongestStandstill + kTimeToTryAHost * waiting;
  }

  Context& context_;
  Client& client_;
  const WorkerFlags& flags_;
  v1::Rollout rollout_;
  std::list<Job> jobs_;
  Time moving_at_ = Time::clock::now();
  Time take_at_{};
};

}  // namespace

std::string worker_name() {
  char machine[65] = {};
  gethostname(machine, sizeof machine - 1);
  return fmt::format("{}:{}", machine, getpid());
}

void work(Context& context, const std::string& rollout, const WorkerFlags& flags) {
  Worker(context, rollout, flags).run();
}

}  // namespace baton::cli
