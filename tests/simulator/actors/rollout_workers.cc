// Each worker has one host at a time, and keeps to its lease as `baton rollout work` does.
#include "tests/simulator/actors/rollout_workers.h"

namespace baton::simulator {

using control::Api;

void RolloutWorkers::start(size_t count) {
  client_.suffer_delays();
  for (size_t i = 0; i < count; ++i) take_soon();
}

void RolloutWorkers::take_soon() {
  world_.after(world_.random.spread(10ms, 600ms), [this] { take(); });
}

void RolloutWorkers::take() {
  v1::TakeRolloutHostRequest request;
  request.set_rollout(rollout_);
  request.set_lease_ms(to_ms(lease_));
  const Time deadline = deadline_after(world_.now());
  client_.change(&Api::take_rollout_host, request, [this, deadline](const auto& taken) {
    if (taken.ok() && !taken->host().empty() && world_.now() < deadline)
      return begin(std::make_shared<Job>(Job{taken->host(), taken->lease(), deadline}));
    if (!taken.ok() || taken->rollout().state() < v1::Rollout::FINISHED) take_soon();
  });
}

void RolloutWorkers::begin(const std::shared_ptr<Job>& job) {
  const std::shared_ptr<Job> earlier = std::exchange(jobs_[job->host], job);
  if (earlier && !earlier->over && world_.now() < earlier->deadline)
    return world_.log.violate("rollout", "two workers are at work on {}", job->host);
  world_.log.trace("worker", "reboots {}", job->host);
  checker_.on_work(job->host);
  Host& host = world_.host(HostName{job->host});
  host.crash(/*power_lost=*/false);
  const Duration down_for = world_.random.spread(50ms, 12s);
  world_.after(down_for, [this, &host] {
    checker_.on_back(host.name().value);
    host.start_agent();
  });
  renew(job);

  const double draw = misbehaving_ ? world_.random.share() : 1;
  const Duration works_for = draw < 0.4 ? world_.random.up_to(down_for) / world_.random.one_of({1, 100}) : down_for;
  world_.after(works_for, [this, job, draw] {
    job->over = true;
    if (draw >= 0.15 && world_.now() < job->deadline)
      return report(job, draw >= 0.4 && draw < 0.5 ? v1::RolloutHost::FAILED : v1::RolloutHost::DONE);
    world_.log.reach("worker", "died");
    world_.log.trace("worker", "of {} dies", job->host);
    take_soon();
  });
}

void RolloutWorkers::renew(const std::shared_ptr<Job>& job) {
  world_.after(lease_ / 4, [this, job] {
    if (job->over || world_.now() >= job->deadline) return;
    v1::RenewRolloutLeaseRequest request;
    request.set_rollout(rollout_);
    request.set_host(job->host);
    request.set_lease(job->lease);
    client_.repeat(&Api::renew_rollout_lease, request, [this, job, sent = world_.now()](const auto& renewed) {
      if (!renewed.ok() || world_.now() >= job->deadline) return;
      world_.log.reach("worker", "renewed a lease");
      job->deadline = deadline_after(sent);
      renew(job);
    });
  });
}

void RolloutWorkers::report(const std::shared_ptr<Job>& job, v1::RolloutHost::State state) {
  v1::ReportRolloutHostRequest request;
  request.set_rollout(rollout_);
  request.set_host(job->host);
  request.set_lease(job->lease);
  request.set_state(state);
  client_.change(&Api::report_rollout_host, request, [this](const auto&) { take_soon(); });
}

}  // namespace baton::simulator
