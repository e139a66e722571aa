// The slower the storage, the longer it rests between two calls, so that timing never keeps a busy storage busy.
#include "storage/pause_timer.h"

#include "storage/claim_files.h"

namespace baton::storage {
namespace {

constexpr Duration kShortestRest = 1s;
constexpr Duration kLongestRest = 4s;
constexpr int kRestsForOneCall = 3;

}  // namespace

Time PauseTimer::ask(Time now, const VmName& vm, Time since) {
  if (result_) take_result(now);
  asking_.insert(vm);
  if (began_ == kNever) {
    const Time due = !timing_ ? retry_.due(now) : timing_->began < since ? now : ended_ + rest_;
    if (now < due) return due;
    began_ = now;
    storage_.rehearse(runs_folder(host_.value), lifetime_.guard([this](Rehearsed result) {
      result_ = std::move(result);
      drop_unwanted_result();
      for (const VmName& each : std::set(asking_)) on_news_(each);
    }));
  }
  if (latest(now)) return ended_ + 2 * rest_;
  return now < began_ + kSlowAfter ? began_ + kSlowAfter : now + kShortestRest;
}

void PauseTimer::stop_asking(const VmName& vm) {
  asking_.erase(vm);
  drop_unwanted_result();
}

// Whoever asked later could not tell when it had come.
void PauseTimer::drop_unwanted_result() {
  if (!asking_.empty()) return;
  if (std::exchange(result_, std::nullopt)) began_ = kNever;
  error_.clear();
}

void PauseTimer::take_result(Time now) {
  const Rehearsed result = *std::exchange(result_, std::nullopt);
  const Time began = std::exchange(began_, kNever);
  error_ = result.error;
  if (!error_.empty()) {
    timing_.reset();
    return retry_.on_failure();
  }
  retry_.reset();
  timing_ = {
      .claim = std::max(now - began - result.outside_pause, Duration{}), .lock = result.one_lock, .began = began};
  ended_ = now;
  rest_ = std::clamp<Duration>(kRestsForOneCall * (now - began), kShortestRest, kLongestRest);
}

const PauseTimer::Timing* PauseTimer::latest(Time now) const {
  return timing_ && now < ended_ + 2 * rest_ ? &*timing_ : nullptr;
}

std::string PauseTimer::trouble(Time now) const {
  if (!error_.empty() || began_ > now - kSlowAfter) return error_;
  return fmt::format("it does not answer host {}", host_.value);
}

}  // namespace baton::storage
