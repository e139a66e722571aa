// Writes each event once all of its fields are known.
#include "qemu/machine/run_history.h"

#include <fmt/core.h>

#include <utility>

namespace baton::qemu {
namespace {

constexpr uint64_t kStepsAnEpoch = 1'000'000;

Time now() {
  return Time::clock::now();
}

}  // namespace

RunHistory::RunHistory(const hypervisor::VmArguments& arguments, uint64_t epoch)
    : arguments_(arguments), history_(arguments.history), epoch_(epoch), step_(epoch * kStepsAnEpoch) {}

void RunHistory::on_arrived(uint64_t step, uint64_t digest) {
  step_ = step;
  digest_ = digest;
}

void RunHistory::on_asked_to_run(const std::string& from) {
  from_ = from;
  asked_to_run_ = now();
  record_stop();
}

void RunHistory::on_running() {
  if (!asked_to_run_) return;
  history_.record(*asked_to_run_, "run",
                  {vm(),
                   host(),
                   {"step", step_},
                   {"digest", fmt::format("{:016x}", digest_)},
                   {"from", from_},
                   {"t_all", now()},
                   {"sequence", uint64_t{0}},
                   {"epoch", epoch_}});
  asked_to_run_.reset();
  throttled_since_ = now();
}

void RunHistory::on_asked_to_stop() {
  // A pause is no part of what throttling costs.
  if (throttle_percent_ > 0) on_throttle(throttle_percent_);
  throttled_since_ = kNever;
  asked_to_stop_ = now();
  stopped_.reset();
  ++step_;
  digest_ = 0;
}

void RunHistory::on_stopped() {
  stopped_ = now();
  history_.record(*stopped_, "halted", {vm(), host()});
}

void RunHistory::on_saved(uint64_t digest) {
  digest_ = digest;
  record_stop();
}

void RunHistory::record_stop() {
  if (!asked_to_stop_) return;
  history_.record(*asked_to_stop_, "stop",
                  {vm(),
                   host(),
                   {"step", step_},
                   {"digest", fmt::format("{:016x}", digest_)},
                   {"t_all", stopped_.value_or(*asked_to_stop_)}});
  asked_to_stop_.reset();
}

void RunHistory::on_attempt(uint64_t attempt, const vm::BeginPrecopy& begin) {
  // However slow the history is, it has the start of this copy before the start of the next.
  history_.flush();
  attempt_ = attempt_label(arguments_.vm, AttemptNumber{attempt});
  begin_ = begin;
}

void RunHistory::on_throttle(uint32_t percent) {
  const Time at = now();
  const Duration lost = scaled(at - std::min(at, throttled_since_), std::exchange(throttle_percent_, percent) / 100.0);
  if (throttled_since_ != kNever) throttled_since_ = at;
  history_.record(
      at, "throttled",
      {vm(), host(), {"attempt", attempt_}, {"lost_ms", to_seconds(lost) * 1000}, {"percent", uint64_t{percent}}});
}

void RunHistory::on_switchover() const {
  history_.record(
      now(), "switchover",
      {vm(), host(), {"attempt", attempt_}, {"destination", begin_.destination()}, {"protocol", begin_.protocol()}});
}

void RunHistory::on_gave_up(Time at) const {
  history_.record(at, "gave_up", {vm(), host()});
}

}  // namespace baton::qemu
