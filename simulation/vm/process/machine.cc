// Paces the guest, applies inputs, and starts and stops everything.
#include "simulation/vm/process/machine.h"

#include <map>

#include "base/check.h"
#include "hypervisor/handover/failure.h"
#include "hypervisor/shape.h"
#include "simulation/vm/base/hash.h"

namespace baton::sim {
namespace {

// A recovered VM may have forgotten its last regrowths, but its epoch is higher, so generations still rise.
constexpr uint64_t kGenerationsAnEpoch = 1'000'000'000;

// Writes are made in batches of about this size: large enough that a slow guest sleeps, small enough that the
// last batch adds little to a pause.
constexpr Bytes kBatch = 256_KiB;
constexpr Bytes kLargestBatch = 16_MiB;
constexpr Duration kShortestSleep = 2ms;
// While the agent reads the dirty bitmap, the guest is kept at most this far behind.
constexpr Duration kLongestTrackedSleep = 50ms;
// A guest that has been paused waits this much longer than declared for a device that is at work but has yet to run.
constexpr Duration kLongestResume = 1s;

Rate device_write_rate(VmState& state, bool packed) {
  Rate rate;
  for (const DeviceState& device : state.devices()) {
    rate = packed ? Rate{rate.bytes_per_s + device.write_rate().bytes_per_s} : std::max(rate, device.write_rate());
  }
  return rate;
}

}  // namespace

Machine::Machine(const Identity& identity, v1::VmSpec spec, uint64_t epoch, Bytes last_window)
    : identity_(identity),
      spec_(std::move(spec)),
      epoch_(epoch),
      state_(spec_, Keeping::kBytes, last_window),
      devices_(identity, spec_, state_),
      device_write_rate_(device_write_rate(state_, spec_.behaviour().packed())),
      clock_(std::max(state_.memory().write_rate(), device_write_rate_).time_for(kLargestBatch)),
      generation_(epoch * kGenerationsAnEpoch) {}

void Machine::place(const wire::Handover& point) {
  fold_ = point.fold();
  clock_.set_step(point.step());
  devices_due_ = clock_.time();
  state_.memory().assume(point.step());
  journal_.emplace(fold_, epoch_, point.durable(), now());
}

wire::Handover Machine::handover() const {
  wire::Handover point;
  point.set_step(clock_.step());
  *point.mutable_fold() = fold_;
  point.set_durable(journal_->durable());
  return point;
}

void Machine::run(std::string_view from, wire::Mode mode) {
  BATON_CHECK(!running());
  const std::optional<Time> unfinished_stop = std::exchange(stopping_since_, std::nullopt);
  const Time all_stopped = unfinished_stop ? all_since(*unfinished_stop) : Time{};
  const Time began = now();
  clock_.start(began);
  mode_ = mode;
  wire::DeviceRequest start = request();
  for (uint32_t device = 0; device < devices_.size(); ++device) {
    *start.mutable_fold() = fold_.devices(static_cast<int>(device));
    devices_.post(device, start);
  }
  if (from == "resume" || from == "migration") {
    devices_.await_replies(hypervisor::stop_time(spec_) + hypervisor::resume_time(spec_) + kLongestResume,
                           /*paused=*/true);
  } else {
    await_start();
  }
  // A device that had yet to quiesce has only now given its digest for this step, unless it is one of the late ones.
  if (unfinished_stop) record_stop(*unfinished_stop, all_stopped);
  identity_.history.record(began, "run",
                           {identity_.vm(),
                            identity_.host(),
                            {"step", clock_.step()},
                            {"digest", to_hex(digest())},
                            {"from", from},
                            {"t_all", all_since(began)},
                            {"late_devices", uint64_t{devices_.count_busy()}},
                            {"sequence", fold_.sequence()},
                            {"epoch", epoch_}});
  if (mode == wire::RUNNING) state_.memory().track(false);
}

// Nobody is waiting on a guest that has yet to start, and its state is not known until every device has answered.
void Machine::await_start() {
  while (!devices_.await_replies(HangDetector::kLongestWork)) {
    if (!devices_.hung().empty())
      throw handover::DeviceFailure(devices_.hung(), "hung as the VM started; check that device");
  }
}

// When the last device entered its mode; or, if one has yet to, when the machine stopped waiting for it.
Time Machine::all_since(Time began) const {
  return devices_.idle() ? std::max(began, devices_.all_since()) : now();
}

Time Machine::begin_stop() {
  BATON_CHECK(running());
  const Time began = now();
  clock_.tick(began);
  clock_.stop();
  set_mode(wire::PRE_COPY_P2P, /*report=*/true);
  devices_.flush();
  state_.memory().advance_in_pause(clock_.step());
  stopping_since_ = began;
  return began;
}

void Machine::finish_stop() {
  const Time began = std::exchange(stopping_since_, std::nullopt).value();
  record_stop(began, all_since(began));
}

void Machine::record_stop(Time began, Time all_stopped) {
  identity_.history.record(began, "stop",
                           {identity_.vm(),
                            identity_.host(),
                            {"step", clock_.step()},
                            {"digest", to_hex(digest())},
                            {"t_all", all_stopped}});
}

void Machine::hurry(Haste haste) {
  if (std::exchange(haste_, haste) == haste) return;
  if (hurried()) identity_.history.allow_waiting(false);
  // Whoever gives its priority up first may have to wait before it can do the rest.
  if (haste != Haste::kShortTurns) set_haste(haste);
  devices_.hurry(haste);
  if (haste == Haste::kShortTurns) set_haste(haste);
}

wire::DeviceRequest Machine::request() const {
  wire::DeviceRequest request;
  request.set_mode(mode_);
  request.set_step(clock_.step());
  request.set_generation(generation_);
  return request;
}

void Machine::post_to_all(const wire::DeviceRequest& request) {
  for (uint32_t device = 0; device < devices_.size(); ++device) devices_.post(device, request);
}

void Machine::set_mode(wire::Mode mode, bool report) {
  if (mode == mode_ && !report) return;
  if (mode == wire::RUNNING || mode_ == wire::RUNNING) state_.memory().track(mode != wire::RUNNING);
  mode_ = mode;
  wire::DeviceRequest change = request();
  change.set_report(report);
  post_to_all(change);
}

void Machine::apply(std::span<const wire::Input> inputs) {
  // The generation that each changed device is to declare.
  std::map<uint32_t, uint64_t> changed;
  for (wire::Input input : inputs) {
    BATON_CHECK(running());
    input.set_step(clock_.step());
    identity_.history.record(now(), "input",
                             {identity_.vm(),
                              identity_.host(),
                              {"sequence", fold_.sequence() + 1},
                              {"step", input.step()},
                              {"input", to_text(input)}});
    state_.fold_rules().add(fold_, input);
    journal_->on_input(input, now());
    if (input.kind() == wire::Input::CHECKPOINT || input.kind() == wire::Input::ARRIVAL) continue;
    if (input.kind() == wire::Input::WRITE) {
      state_.memory().write_slots(fold_);
    } else if (input.kind() == wire::Input::REGROW) {
      changed[input.target()] = ++generation_;
    } else {
      changed.emplace(input.target(), generation_);
    }
  }
  for (const auto& [device, generation] : changed) {
    wire::DeviceRequest change = request();
    *change.mutable_fold() = fold_.devices(static_cast<int>(device));
    change.set_generation(generation);
    change.set_report(true);
    devices_.post(device, change);
  }
}

void Machine::catch_up() {
  if (!running()) return;
  // The guest must not run away from a device that cannot keep up. It does leave one behind that has stopped.
  const bool held_back = device_write_rate_.known() && !devices_.keeping_up();
  clock_.tick(now(), held_back ? devices_due_ + clock_.longest_leap() : Duration::max());
  state_.memory().advance(clock_.step());
  if (!device_write_rate_.known() || held_back || clock_.time() < devices_due_) return;
  devices_due_ = clock_.time() + std::max(device_write_rate_.time_for(kBatch), kShortestSleep);
  const wire::DeviceRequest batch = request();
  for (uint32_t device = 0; device < devices_.size(); ++device) {
    if (!devices_.busy(device)) devices_.post(device, batch);
  }
}

bool Machine::settle(Duration longest) {
  // Requests must not pile up behind a hung device.
  if (!devices_.hung().empty() && !devices_.await_replies(longest)) return false;
  catch_up();
  post_to_all(request());
  return devices_.await_replies(longest);
}

Time Machine::next_wake() const {
  // While the devices are behind, it is a reply that wakes the process.
  Time wake = device_write_rate_.known() && devices_.keeping_up() ? clock_.when(devices_due_) : kNever;
  if (const Rate rate = state_.memory().write_rate(); rate.known()) {
    Duration sleep = rate.time_for(kBatch);
    if (mode_ == wire::PRE_COPY) {
      sleep = std::min(sleep, std::max(kLongestTrackedSleep, rate.time_for(hypervisor::kPage)));
    }
    wake = std::min(wake, clock_.when(clock_.time() + std::max(sleep, kShortestSleep)));
  }
  return wake;
}

}  // namespace baton::sim
