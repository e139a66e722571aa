// One VFIO function's migration states and stream. Every call waits for the driver, so each has a thread (bank.h).
#pragma once

#include <optional>

#include "base/units.h"
#include "qemu/pages/frame_reader.h"
#include "qemu/vfio/driver.h"

namespace baton::qemu::vfio {

// A quiet device begins no DMA to other devices, and still takes theirs. One that lacks P2P is running then.
enum class Activity { kRunning, kQuiet, kStopped };

// The device no longer holds the guest's state.
struct StateLost : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// As in vm.DeviceStatus.
struct Estimate {
  uint64_t initial_bytes = 0;
  uint64_t dirty_bytes = 0;
  uint64_t stop_copy_bytes = 0;
  bool regrew = false;
  bool failed = false;
  bool ended = false;
};

// Its methods throw std::runtime_error, with words that follow the device's name.
//
// Invariant: it estimates no initial bytes only if the driver has said so since the last of them was read.
class Function {
 public:
  struct Piece {
    // One frame, or nothing.
    ByteQueue frames;
    Estimate estimate;
  };

  explicit Function(std::unique_ptr<Driver> driver) : driver_(std::move(driver)) {}

  // The stream goes on between running and quiet, and on into stopped. Leaving that ends it, as does any failure.
  void enter(Activity activity);
  bool runs() const { return state_ == State::kRunning || state_ == State::kPrecopy; }
  // Only a reset would bring it back.
  bool is_broken() const { return state_ == State::kError; }
  // The shortest change of state so far.
  Duration time_to_change() const { return time_to_change_.value_or(Duration{}); }

  Estimate begin_saving();
  Estimate query();
  // `room` includes the frame's header.
  Piece read(size_t room, bool initial_only);
  // The next enter() closes the stream.
  void end_saving() { saving_.reset(); }

  void begin_loading() { set_state(State::kResuming); }
  void load(std::span<const std::byte> bytes) { driver_->write(bytes); }

 private:
  struct Saving {
    Estimate left;
    // The driver has yet to say that its initial state has all been read.
    bool declared = true;
    bool batch_is_new = true;
    uint64_t batch_bytes = 0;
    // How far the size of stop-copy exceeded what precopy could read, when the device last ran.
    int64_t unlisted = 0;
    // Not 0: that has grown by this much since, and a regrowth has been reported for it.
    int64_t suspect_growth = 0;
    std::vector<std::byte> buffer;
  };

  bool in_precopy() const { return state_ == State::kPrecopy || state_ == State::kPrecopyP2p; }
  State state_for(Activity activity) const;
  void set_state(State state);
  void notice_reset();
  void ask();
  bool ask_once();
  int64_t suspect_growth(uint64_t stop_copy_size) const;
  void refuse_late_regrowth();
  void count_as_read(uint64_t bytes);
  Estimate take_estimate();

  const std::unique_ptr<Driver> driver_;
  State state_ = State::kRunning;
  std::optional<Duration> time_to_change_;
  std::optional<Saving> saving_;
  // A growth of this much has proved to be no regrowth.
  int64_t ordinary_growth_ = 0;
};

}  // namespace baton::qemu::vfio
