// A driver need report a regrowth only while its device runs. One that comes between the last such query and the
// device's halt shows only in the size of stop-copy, so a large growth of that is taken for one.
#include "qemu/vfio/live/function.h"

#include <system_error>

#include "base/check.h"

namespace baton::qemu::vfio {
namespace {

// A change of state waits for the read that is under way.
constexpr size_t kLargestRead = 1 << 20;
// The answer that reports a regrowth may leave the dirty bytes out, so the driver is asked again.
constexpr int kMostQueries = 3;
// No device means an estimate above this.
constexpr uint64_t kAbsurd = uint64_t{1} << 60;

}  // namespace

State Function::state_for(Activity activity) const {
  if (activity == Activity::kStopped) return saving_ ? State::kStopCopy : State::kStop;
  const bool is_quiet = activity == Activity::kQuiet && driver_->abilities().p2p();
  // A kernel that cannot report a regrowth passes it off as dirty bytes. Outside precopy, nothing can regrow.
  if (saving_ && driver_->abilities().reports_regrowth()) return is_quiet ? State::kPrecopyP2p : State::kPrecopy;
  return is_quiet ? State::kRunningP2p : State::kRunning;
}

void Function::enter(Activity activity) try {
  if (state_ == State::kStopCopy && activity != Activity::kStopped) end_saving();
  notice_reset();
  const bool stops_in_one_step = state_ == State::kPrecopy && state_for(activity) == State::kStopCopy;
  set_state(state_for(activity));
  if (stops_in_one_step) refuse_late_regrowth();
} catch (const std::runtime_error&) {
  end_saving();
  throw;
}

// A running guest may reset its device, which ends the stream. Nothing may while the guest is stopped.
void Function::notice_reset() {
  const bool ran = runs();
  if (const State before = std::exchange(state_, driver_->state()); before == state_) return;
  if (!ran) throw StateLost("lost its state while it was stopped");
  if (saving_) throw std::runtime_error("was reset");
}

void Function::set_state(State state) {
  if (state == state_) return;
  const Time began = Time::clock::now();
  try {
    driver_->set_state(state);
  } catch (const std::system_error&) {
    const bool ran = runs();
    state_ = driver_->state();
    // A failed change ends short of its goal, or in ERROR. So only a reset can have started the device.
    if (!ran && state_ == State::kRunning) throw StateLost("was reset while it was stopped");
    throw;
  }
  state_ = state;
  time_to_change_ = std::min(time_to_change_.value_or(Duration::max()), Time::clock::now() - began);
}

Estimate Function::begin_saving() {
  BATON_CHECK(!saving_);
  enter(Activity::kRunning);
  saving_ = Saving{};
  enter(Activity::kRunning);
  return query();
}

Estimate Function::query() {
  if (saving_ && state_ != State::kStopCopy) ask();
  return take_estimate();
}

void Function::ask() try {
  for (int queries = 1; ask_once() && queries < kMostQueries;) ++queries;
  saving_->left.failed = saving_->suspect_growth > 0;
} catch (const std::system_error&) {
  saving_->left.failed = true;
  notice_reset();
}

// Returns true if the device has regrown. The size is asked for first, so that it has no regrowth which is unreported.
bool Function::ask_once() {
  Saving& saving = saving_.value();
  const uint64_t size = std::min(driver_->stop_copy_size(), kAbsurd);
  const PrecopyInfo info = in_precopy() ? driver_->precopy_info() : PrecopyInfo{};
  const bool regrew = (info.flags & PrecopyInfo::kReinit) != 0 || (info.initial_bytes > 0 && !saving.declared);
  Estimate& left = saving.left;
  left.initial_bytes = std::min(info.initial_bytes, kAbsurd);
  left.dirty_bytes = std::min(info.dirty_bytes, kAbsurd);
  left.stop_copy_bytes = size - std::min(size, left.initial_bytes + left.dirty_bytes);
  left.regrew |= regrew && saving.suspect_growth == 0;
  saving.declared = info.initial_bytes > 0;
  saving.batch_is_new |= regrew;
  if (saving.batch_is_new && saving.declared) saving.batch_bytes = left.initial_bytes;

  if (state_ == State::kPrecopy) {
    if (!regrew) ordinary_growth_ = std::max(ordinary_growth_, saving.suspect_growth);
    saving.suspect_growth = 0;
    saving.unlisted = static_cast<int64_t>(size - left.initial_bytes - left.dirty_bytes);
  } else if (state_ == State::kPrecopyP2p && saving.suspect_growth == 0) {
    // Only a device that runs again can tell, so the estimate counts as failed, and the pause is undone.
    saving.suspect_growth = suspect_growth(size);
    left.regrew |= saving.suspect_growth > 0;
  }
  return regrew;
}

// 0 unless it is over half a batch of initial state.
int64_t Function::suspect_growth(uint64_t stop_copy_size) const {
  const Saving& saving = saving_.value();
  const uint64_t listed = saving.left.initial_bytes + saving.left.dirty_bytes;
  const int64_t growth = static_cast<int64_t>(stop_copy_size - listed) - saving.unlisted;
  const bool is_large = std::cmp_greater(growth, saving.batch_bytes / 2) && growth / 2 > ordinary_growth_;
  return is_large && saving.batch_bytes > 0 ? growth : 0;
}

// Without P2P a device runs until stop-copy, and cannot be asked after that. The next attempt allows for this growth,
// since it may be what the device always does.
void Function::refuse_late_regrowth() {
  const int64_t growth = suspect_growth(std::min(driver_->stop_copy_size(), kAbsurd));
  if (growth == 0) return;
  ordinary_growth_ = growth;
  throw std::runtime_error("seems to have regrown as it stopped");
}

Function::Piece Function::read(size_t room, bool initial_only) {
  const bool is_last = state_ == State::kStopCopy;
  // A query that failed may have used up the report of a regrowth, and then only the initial bytes show it.
  if (saving_ && saving_->left.failed && !is_last) ask();
  const bool may_read = saving_ && (is_last || (in_precopy() && !saving_->left.failed));
  if (!may_read || room <= sizeof(FrameHeader) || (initial_only && !saving_->declared)) return {{}, take_estimate()};

  Saving& saving = *saving_;
  const bool is_initial = saving.declared && !is_last;
  saving.buffer.resize(kLargestRead);
  const size_t most =
      std::min({room - sizeof(FrameHeader), kLargestRead, is_initial ? saving.left.initial_bytes : room});
  const std::span<std::byte> into = std::span(saving.buffer).first(most);
  size_t length = 0;
  for (size_t more = 1; more > 0 && length < most; length += more) more = driver_->read(into.subspan(length));
  count_as_read(length);

  Piece piece;
  if (length > 0) {
    const FrameKind initial =
        std::exchange(saving.batch_is_new, false) ? FrameKind::kNewBatch : FrameKind::kMoreOfBatch;
    piece.frames.add_frames(is_initial ? initial : FrameKind::kBulk, into.first(length));
  }
  const bool ran_dry = length < most;
  if (ran_dry) saving.left.dirty_bytes = 0;
  if (ran_dry && is_last) saving.left = {.ended = true};
  if (is_initial && (ran_dry || saving.left.initial_bytes == 0)) ask();
  piece.estimate = take_estimate();
  return piece;
}

void Function::count_as_read(uint64_t bytes) {
  Estimate& left = saving_->left;
  for (uint64_t* part : {&left.initial_bytes, &left.dirty_bytes, &left.stop_copy_bytes}) {
    const uint64_t share = std::min(*part, bytes);
    *part -= share;
    bytes -= share;
  }
}

Estimate Function::take_estimate() {
  if (!saving_) return {.failed = true};
  const Estimate estimate = saving_->left;
  saving_->left.regrew = false;
  BATON_CHECK(estimate.failed || state_ == State::kStopCopy || saving_->declared == (estimate.initial_bytes > 0));
  return estimate;
}

}  // namespace baton::qemu::vfio
