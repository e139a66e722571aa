// Its requests are delayed and repeated like any other's.
#include "tests/simulator/actors/rollout_steerer.h"

namespace baton::simulator {

using control::Api;

void RolloutSteerer::work_until(Time end, Rate link) {
  end_ = end;
  link_ = link;
  working_ = true;
  client_.suffer_delays();
  go_on();
}

void RolloutSteerer::go_on() {
  world_.after(world_.random.spread(5ms, 4s), [this] {
    if (world_.now() >= end_) {
      v1::UpdateRolloutRequest changes;
      changes.set_cap_bytes_per_s(0);
      return update(changes, [this] { working_ = false; });
    }
    for (const auto& [host, step] : world_.records.steps) {
      if (step.state() == v1::RolloutHost::FAILED && world_.random.chance(0.5)) return retry(host);
    }
    update(draw_changes(), [this] { go_on(); });
  });
}

v1::UpdateRolloutRequest RolloutSteerer::draw_changes() {
  Random& random = world_.random;
  v1::UpdateRolloutRequest changes;
  changes.set_max_hosts(random.between(1, 5));
  if (random.chance(0.3)) changes.set_max_per_rack(random.between(0, 2));
  if (random.chance(0.3)) changes.set_max_failures(random.one_of({1, 2, 100}));
  if (random.chance(0.3)) changes.set_cap_bytes_per_s(link_.in(1s).count() * random.between(0, 3));
  if (random.chance(0.03)) changes.set_halt_reason("the steerer says so");
  return changes;
}

void RolloutSteerer::update(const v1::UpdateRolloutRequest& changes, std::function<void()> then) {
  v1::UpdateRolloutRequest request = changes;
  request.set_name(rollout_);
  client_.change(&Api::update_rollout, request, [this, then = std::move(then)](const auto& answer) {
    if (answer.ok()) checker_.on_updated(*answer);
    then();
  });
}

void RolloutSteerer::retry(const std::string& host) {
  v1::ReportRolloutHostRequest request;
  request.set_rollout(rollout_);
  request.set_host(host);
  request.set_retry(true);
  client_.change(&Api::report_rollout_host, request, [this](const auto&) { go_on(); });
}

}  // namespace baton::simulator
