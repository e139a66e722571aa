// How a byte-free VM leaves its host: its streams, and its devices' regrowth.
#pragma once

#include <memory>

#include "hypervisor/handover/backend.h"
#include "simulation/model/guest.h"
#include "simulation/model/outgoing.h"
#include "simulation/model/schedule.h"

namespace baton::model {

class Sender final : public handover::Sender {
 public:
  // It calls `on_input` after each regrowth or shrink.
  Sender(Guest& guest, std::function<void()> on_input) : guest_(guest), on_input_(std::move(on_input)) {}

  // Has the devices carry out what they were asked, unless one hangs.
  void work();
  void fire_timers() { apply(schedule_->fire_timers()); }
  Time next_timer() const { return schedule_->next(); }
  // Null before the first attempt.
  Outgoing* outgoing() const { return outgoing_.get(); }

  bool busy() const override { return !asked_.empty() || guest_.changing_mode(); }
  std::vector<uint32_t> hung() const override { return guest_.hung(); }
  vm::Devices take_statuses() override { return std::exchange(statuses_, {}); }
  Duration time_to_reach() const override { return model::time_to_reach(guest_.machine().spec()); }
  Duration time_to_resume() const override { return model::time_to_resume(guest_.machine().spec()); }

  void open(uint64_t attempt, const vm::BeginPrecopy& begin) override;
  void close() override;
  void start_streams() override;
  void query() override;
  Time stop() override;
  void read(const vm::Read& read) override;
  void throttle(uint32_t percent) override { guest_.throttle(percent); }
  void resume() override { guest_.run("resume"); }
  void suspend() override { guest_.stop({}); }
  void save() override;
  std::optional<vm::Stopped> saved() override;

  void provoke(const vm::Provoke& provoke) override;
  void prepare_to_stop() override;

 private:
  void ask(std::function<void()> request);
  void read_now(const vm::Read& read);
  void apply(const std::vector<Firing>& firings);
  vm::DeviceStatus& report(uint32_t device);

  Guest& guest_;
  std::function<void()> on_input_;
  AttemptNumber attempt_;
  std::unique_ptr<Schedule> schedule_;
  // It outlasts its attempt, since the agent may still look at the dirty log.
  std::unique_ptr<Outgoing> outgoing_;
  uint64_t token_sum_ = 0;
  // The requests that wait for a device that hangs.
  std::vector<std::function<void()>> asked_;
  vm::Devices statuses_;
};

}  // namespace baton::model
