// How a QEMU guest leaves its host.
//
// QEMU waits in precopy for a switchover acknowledgment that it is never given. A guest that has been stopped needs
// none, so the switchover begins only on Baton's own `stop`. While nobody reads its stream QEMU is parked: it can
// neither send nor switch over, and a pause can still be undone.
#pragma once

#include <optional>

#include "hypervisor/handover/backend.h"
#include "qemu/comparison/memory_digest.h"
#include "qemu/dirty_estimate.h"
#include "qemu/machine/machine.h"
#include "qemu/name_check.h"
#include "qemu/pause_cost.h"
#include "qemu/stream.h"

namespace baton::qemu {

class Sender final : public handover::Sender {
 public:
  Sender(Machine& machine, const hypervisor::SharedLayout& shared) : machine_(machine), shared_(shared) {}

  void watch(hypervisor::Poller& poller) const;
  void on_wake();

  bool busy() const override;
  std::vector<uint32_t> hung() const override;
  std::string trouble() const override;
  std::string remedy() const override;
  vm::Devices take_statuses() override { return std::exchange(statuses_, {}); }
  Duration time_to_reach() const override { return {}; }
  // Cancelling a migration and saying `cont` took up to this long in a prototype.
  Duration time_to_resume() const override { return 7ms + time_to_start_queues(machine_.spec().qemu()); }

  void open(uint64_t attempt, const vm::BeginPrecopy& begin) override { machine_.history().on_attempt(attempt, begin); }
  void close() override;
  void start_streams() override;
  void query() override;
  Time stop() override;
  void read(const vm::Read& read) override;
  void throttle(uint32_t percent) override;
  void resume() override;
  void suspend() override { machine_.stop(); }
  void save() override;
  std::optional<vm::Stopped> saved() override;
  void prepare_to_stop() override;
  void on_gave_up(Time at) override { machine_.history().on_gave_up(at); }

 private:
  enum class Mode { kIdle, kPrecopy, kParking, kSaving, kClosing };

  // A Read that has yet to be answered.
  struct PendingRead {
    uint64_t limit = 0;
    uint64_t began_at = 0;
    Time answer_by;
  };

  bool may_receive() const { return mode_ == Mode::kPrecopy && machine_.running() && socket_; }
  void serve_read();
  void answer_read();
  void count(std::function<void()> then = {});
  size_t receive(std::span<std::byte> into);
  void receive_unasked();
  size_t take_saved(std::span<std::byte> into);
  void continue_switchover();
  Duration time_to_load() const;
  vm::DeviceStatus& report();

  Machine& machine_;
  const hypervisor::SharedLayout& shared_;
  std::optional<Stream> stream_;
  Mode mode_ = Mode::kIdle;
  // Each attempt begins with one, and keeps what it found.
  std::optional<NameCheck> name_check_;
  NameCheck::Result images_;
  // From prepare_to_stop() until the pause is called off or undone.
  bool pausing_ = false;
  // This is closed once the stream has ended.
  Descriptor socket_;
  std::optional<PendingRead> read_;
  // QEMU's stream has no end in precopy. A round is over once Machine::passes() is this.
  std::optional<uint64_t> round_ends_at_;
  DirtyEstimate dirty_;
  Time counted_at_{};
  bool continued_ = false;
  // Stop-copy is taken as fast as it comes, since QEMU's monitor is blocked meanwhile, and the watchdog needs that.
  // It has each page twice at most.
  std::vector<std::byte> saved_;
  size_t saved_taken_ = 0;
  MemoryDigest memory_digest_;
  vm::Devices statuses_;
};

}  // namespace baton::qemu
