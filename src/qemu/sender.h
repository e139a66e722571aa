// How a QEMU guest leaves its host.
//
// QEMU waits in precopy for a switchover acknowledgment that it is never given. A guest that has been stopped needs
// none, so the switchover begins only on Baton's own `stop`. While nobody reads its stream QEMU is parked: it can
// neither send nor switch over, and a pause can still be undone.
//
// The guest's memory goes apart from that stream (pages/leaving_pages.h), and QEMU is then parked by withholding its
// permit. Only for a host of 0.3.0, or with a QEMU that the shim cannot follow, is the memory in the stream.
#pragma once

#include <optional>

#include "hypervisor/handover/backend.h"
#include "qemu/comparison/memory_digest.h"
#include "qemu/dirty_estimate.h"
#include "qemu/machine/machine.h"
#include "qemu/name_check.h"
#include "qemu/pages/leaving_pages.h"
#include "qemu/pages/missed_writes.h"
#include "qemu/pages/stream.h"
#include "qemu/pause_cost.h"
#include "qemu/unsent_state.h"

namespace baton::qemu {

class Sender final : public handover::Sender {
 public:
  Sender(Machine& machine, const hypervisor::SharedLayout& shared) : machine_(machine), shared_(shared) {}

  void watch(hypervisor::Poller& poller) const;
  void on_wake();
  // For the agent to send pages from. Null unless the attempt's go apart from the stream.
  const hypervisor::SharedLayout* guest_layout() const { return pages_ ? &pages_->layout() : nullptr; }

  // What ends every attempt, until the guest or an operator acts. A dry run asks for this too.
  struct Obstacle {
    std::string trouble;
    std::string remedy;
    // The guest could not start on another host either.
    bool prevents_start = false;
  };
  std::optional<Obstacle> lasting_obstacle() const;

  bool busy() const override;
  std::vector<uint32_t> hung() const override;
  std::string trouble() const override;
  std::string remedy() const override;
  vm::Devices take_statuses() override { return std::exchange(statuses_, {}); }
  Duration time_to_reach() const override { return {}; }
  // Cancelling a migration and saying `cont` took up to this long in a prototype.
  Duration time_to_resume() const override {
    return 7ms + time_to_start_queues(machine_.spec().qemu()) + machine_.bank().time_to_undo();
  }

  void open(uint64_t attempt, const vm::BeginPrecopy& begin) override;
  void close() override;
  void start_streams() override;
  void query() override;
  Time stop() override;
  void read(const vm::Read& read) override;
  void throttle(uint32_t percent) override;
  void resume() override;
  void suspend() override;
  void save() override;
  std::optional<vm::Stopped> saved() override;
  void prepare_to_stop() override;
  void on_gave_up(Time at) override;

 private:
  enum class Mode { kIdle, kPrecopy, kParking, kSaving, kClosing };

  // A Read that has yet to be answered.
  struct PendingRead {
    uint64_t limit = 0;
    uint64_t began_at = 0;
    Time answer_by;
  };

  bool may_receive() const { return mode_ == Mode::kPrecopy && machine_.running() && socket_; }
  bool is_parked() const { return pages_ ? pages_->is_parked() : machine_.is_parked(); }
  // All that it has written has been taken, and the agent can see every page that it has named.
  bool has_qemu_ended() const { return !socket_ && !(pages_ && pages_->is_scanning()); }
  // The part of the stream that has been taken from QEMU, and that the agent has yet to read.
  ByteQueue& unread() { return pages_ ? pages_->stream() : saved_; }
  void start_naming_pages();
  void follow_pages();
  bool has_marked_last_writes() const;
  void scan();
  void on_scanned();
  void serve_read();
  void serve_read_beside_pages(uint64_t limit);
  void answer_read();
  void count(std::function<void()> then = {});
  size_t receive(std::span<std::byte> into);
  void receive_unasked();
  void follow_stream(std::span<const std::byte> bytes);
  void fill_window(uint64_t limit);
  void continue_switchover();
  std::string vfio_refusal() const;
  Duration time_to_load() const;
  vm::DeviceStatus& report();

  Machine& machine_;
  UnsentState unsent_{machine_.disks(), machine_.syncs(), *machine_.shim().page(), machine_.monitor()};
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
  bool has_fetched_registers_ = false;
  bool continued_ = false;
  // Stop-copy is taken as fast as it comes, since QEMU's monitor is blocked meanwhile, and the watchdog needs that.
  // It has each page twice at most.
  ByteQueue saved_;
  MemoryDigest memory_digest_;
  Duration time_to_compare_{};
  vm::Devices statuses_;

  bool destination_takes_pages_ = false;
  // False once QEMU has written what the Splitter does not know.
  bool can_name_pages_ = true;
  std::optional<LeavingPages> pages_;
  // In its place, if an emulated guest's memory is in the stream.
  std::optional<MissedWrites> missed_writes_;
  std::string pages_trouble_;
  // When the scan that is under way began, and when the next is due.
  std::optional<Time> scan_began_;
  Time scan_at_ = kNever;
  bool query_waits_ = false;
  bool was_queried_ = false;
  // As in vm.DeviceStatus.
  bool awaits_last_writes_ = false;
  uint64_t passes_before_saving_ = 0;
  // QEMU has connected, or needs not. Until then it could not be cancelled cleanly.
  bool has_begun_ = false;
  bool owes_cancel_ = false;
};

}  // namespace baton::qemu
