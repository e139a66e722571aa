// One loop renews leases, reports the commands that have ended, and takes more hosts.
#include "cli/rollouts/worker.h"

#include <fmt/core.h>
#include <unistd.h>

#include <list>
#include <thread>

#include "cli/end_of_work.h"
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
// A host that is out and stuck may only be rebooting. So it gets one lease time on top of that, up to this.
constexpr Duration kTimeForAStuckHost = 10min;

void warn(const std::string& message) {
  fmt::print(stderr, "baton: {}\n", printable(message));
}

class Worker {
 public:
  Worker(Context& context, const std::string& name, const WorkerFlags& flags, Crew* crew)
      : context_(context),
        client_(context.client()),
        flags_(flags),
        crew_(crew),
        rollout_(crew ? crew->rollout() : client_.get(&Stub::GetRollout, name)) {}

  void run() {
    while (true) {
      has_reported_ = false;
      jobs_.remove_if([this](Job& job) { return tend(job); });
      if (crew_) crew_->on_holding(std::ranges::count_if(jobs_, [](Job& job) { return !job.hook->outcome(); }));
      try {
        const bool may_take = jobs_.empty() || (jobs_.size() < flags_.parallel && Time::clock::now() >= take_at_);
        if (may_take && take()) continue;
        if (jobs_.empty() && (crew_ ? crew_->may_leave(has_nothing_to_wait_for()) : has_nothing_to_wait_for())) return;
        if (jobs_.empty()) say_what_is_stuck();
      } catch (const Error& error) {
        // To exit now would kill the commands that are in the middle of their maintenance.
        if (error.exit() != Exit::kUnreachable && jobs_.empty()) throw;
        take_at_ = try_again_after(error);
        for (Job& job : jobs_) job.must_renew |= error.exit() != Exit::kUnreachable;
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
    std::string report_key = new_idempotency_key();
    // Its command has yet to start; or another call was refused, perhaps because the store has lost the lease too.
    bool must_renew = false;
    // The lease is lost, and the command is being killed.
    bool given_up = false;
    Time call_at{};
    // The loosest that the rollout has been heard to have since the command started. 0 is none.
    Duration time_limit{};
    Time started_at = kNever;
    // The command is being killed for that limit.
    bool is_out_of_time = false;

    Time time_is_up_at() const { return time_limit > 0s && started_at != kNever ? started_at + time_limit : kNever; }
  };

  // Returns when.
  Time try_again_after(const Error& error) {
    warn(std::string(error.what()) + ". Trying again");
    moving_at_ = Time::clock::now();
    return moving_at_ + std::min(kLongestBackoff, flags_.lease / 16);
  }

  // Controllers' clocks may differ a little, so a command is ended well before its lease.
  Time deadline_after(Time renewed_at) const { return renewed_at + flags_.lease - flags_.lease / 8; }
  void extend(Job& job) const {
    job.started_at = std::min(job.started_at, Time::clock::now());
    job.hook->extend(deadline_after(job.renewed_at));
  }
  std::string etag() { return client_.get(&Stub::GetCluster, "").etag(); }

  void note(const v1::Rollout& rollout) {
    rollout_ = rollout;
    const bool has_hosts_out = rollout_.counts().emptying() + rollout_.counts().ready() > rollout_.hosts_stuck();
    if (has_hosts_out || rollout_.awaits_tenants() || rollout_.state() != v1::Rollout::RUNNING)
      moving_at_ = Time::clock::now();
  }

  bool take() {
    if (crew_ && !crew_->may_take()) {
      note(crew_->rollout());
      return false;
    }
    v1::TakeRolloutHostRequest request;
    request.set_rollout(rollout_.name());
    request.set_worker(worker_name());
    request.set_lease_ms(to_ms(flags_.lease));
    request.set_idempotency_key(new_idempotency_key());
    request.set_etag(etag());
    const Time sent = Time::clock::now();
    const v1::TakeRolloutHostResponse taken = client_.call(&Stub::TakeRolloutHost, request);
    note(taken.rollout());
    if (taken.host().empty() || Time::clock::now() >= deadline_after(sent)) return false;
    context_.say(fmt::format("{} is safe to reboot; running the command.\n", taken.host()));
    start({taken.host(), taken.lease(), sent});
    return true;
  }

  // A command that may outlast its lease starts only once a renewal has stored that. Its watchdog runs before that
  // renewal is sent, so there is always a process to take it back.
  void start(Job job) {
    Hook::Job command{flags_.command, rollout_.name(), job.host, context_.cell()};
    if (may_outlast_lease_) command.end_of_work_words = end_of_work_words(client_.access(), renewal_of(job));
    job.hook = std::make_unique<Hook>(command);
    job.must_renew = may_outlast_lease_;
    job.time_limit = from_ms(rollout_.limits().command_time_limit_ms());
    if (!job.must_renew) extend(job);
    jobs_.push_back(std::move(job));
  }

  // Returns whether the job is over.
  bool tend(Job& job) try {
    moving_at_ = Time::clock::now();
    const std::optional<Hook::Outcome>& outcome = job.hook->outcome();
    if (job.given_up) return outcome.has_value();
    if (Time::clock::now() < job.call_at) return false;
    if (!outcome) {
      // The limit may have been raised or removed, which only a renewal shows.
      job.must_renew |= !job.is_out_of_time && Time::clock::now() >= job.time_is_up_at();
      if (job.must_renew || Time::clock::now() - job.renewed_at > flags_.lease / 4) renew(job);
      return false;
    }
    if (outcome->expired && !job.is_out_of_time) throw Error(Exit::kRefused, "its lease could not be renewed in time");
    report(job, outcome->expired ? "the command was killed at its time limit of " + to_string(job.time_limit)
                                 : outcome->failure);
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

  v1::RenewRolloutLeaseRequest renewal_of(const Job& job) const {
    v1::RenewRolloutLeaseRequest request;
    request.set_rollout(rollout_.name());
    request.set_host(job.host);
    request.set_lease(job.lease);
    if (may_outlast_lease_) request.set_work(v1::WORK_MAY_OUTLAST_LEASE);
    return request;
  }

  void renew(Job& job) {
    const Time sent = Time::clock::now();
    const Duration limit = from_ms(client_.call(&Stub::RenewRolloutLease, renewal_of(job)).command_time_limit_ms());
    job.renewed_at = sent;
    job.must_renew = false;
    if (job.is_out_of_time) return;
    // A lower limit takes nothing back that is under way.
    const bool is_looser = limit == 0s || (job.time_limit > 0s && limit > job.time_limit);
    if (is_looser || job.started_at == kNever) job.time_limit = limit;
    job.is_out_of_time = sent >= job.time_is_up_at();
    job.is_out_of_time ? job.hook->end() : extend(job);
  }

  void report(const Job& job, const std::string& failure) {
    if (crew_ && !std::exchange(has_reported_, true)) crew_->before_reports();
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
    const Duration for_stuck_hosts = rollout_.hosts_stuck() > 0 ? std::min(flags_.lease, kTimeForAStuckHost) : 0s;
    return Time::clock::now() - moving_at_ > kLongestStandstill + kTimeToTryAHost * waiting + for_stuck_hosts;
  }

  void say_what_is_stuck() {
    const std::string wait = rollout_.hosts_stuck() > 0 ? rollout_.waiting_for() : "";
    if (std::exchange(said_wait_, wait) != wait && !wait.empty()) warn("waiting for " + wait);
  }

  Context& context_;
  Client& client_;
  const WorkerFlags& flags_;
  Crew* const crew_;
  v1::Rollout rollout_;
  const bool may_outlast_lease_ = commands_may_be_unkillable();
  std::list<Job> jobs_;
  std::string said_wait_;
  Time moving_at_ = Time::clock::now();
  Time take_at_{};
  // In this turn of the loop.
  bool has_reported_ = false;
};

}  // namespace

std::string worker_name() {
  char machine[65] = {};
  gethostname(machine, sizeof machine - 1);
  return fmt::format("{}:{}", machine, getpid());
}

void work(Context& context, const std::string& rollout, const WorkerFlags& flags, Crew* crew) {
  Worker(context, rollout, flags, crew).run();
}

}  // namespace baton::cli
