// The process of one byte-free VM. It runs the same handover as a real one, and is that handover's backend.
// While the VM is idle it holds little more than its spec, and has no timer.
#pragma once

#include <memory>
#include <optional>

#include "hypervisor/handover/handover.h"
#include "simulation/model/receiver.h"
#include "simulation/model/sender.h"

namespace baton::model {

class Process final : public std::enable_shared_from_this<Process>, private handover::Backend {
 public:
  // The machine that it runs on.
  class Host {
   public:
    virtual ~Host() = default;
    virtual const Environment& environment() const = 0;
    virtual void tell_agent(const VmName& vm, vm::Event event) = 0;
    virtual void kill(const VmName& vm) = 0;
    virtual bool has_checkpoint(const VmName& vm) const = 0;
    virtual void keep_checkpoint(const VmName& vm) = 0;
  };

  enum class State { kEmpty, kIncoming, kRunning, kPaused, kStopped, kGivenUp, kDead };

  Process(Host& host, VmName name) : host_(host), name_(std::move(name)) {}

  void on_command(const vm::Command& command);
  void on_agent_lost();
  void on_agent_found();
  // See Guest.
  void hang_device(uint64_t which);
  void wake_device();
  // It does nothing more, though its memory can still be read.
  void die();

  // A client's write. Returns false, having done nothing, unless the VM runs here.
  bool write(uint64_t value);
  Payload payload(const peer::Chunk& chunk) const;
  void land(const peer::Chunk& chunk, const Payload& payload);
  hypervisor::DirtyLog& dirty_log();

  uint64_t inputs() const { return guest_ ? snapshot().sequence : 0; }
  uint64_t vm_id() const { return vm_id_; }
  uint64_t epoch() const { return epoch_; }
  State state() const;
  // The attempt that it is sending or receiving, or has given up to; otherwise 0.
  AttemptNumber attempt() const { return AttemptNumber{handover_.attempt()}; }
  uint32_t throttle_percent() const { return handover_.source() ? handover_.source()->throttle_percent() : 0; }
  // Once it has run.
  Snapshot snapshot() const { return guest_->machine().snapshot(); }

 private:
  Time now() const override { return host_.environment().scheduler.now(); }
  void tell_agent(vm::Event event) override { host_.tell_agent(name_, std::move(event)); }
  bool can_freeze() const override { return false; }
  std::string boot(const vm::Start& start, Bytes promised) override;
  Receiver& receive(uint64_t attempt, const vm::Receive& receive, Bytes promised) override;
  void arrive(uint64_t attempt) override;
  bool starting() const override { return guest_ && guest_->running() && guest_->changing_mode(); }
  Sender& sender() override { return *sender_; }
  const v1::VmSpec& spec() const override { return guest_->machine().spec(); }
  std::optional<journal::Entry> journal_snapshot() override;
  void on_appended(const journal::Appended& appended) override;
  void on_checkpoint(Bytes allowance) override;

  // Does that unless the process is dead, and then all that follows from it. An exception ends the process.
  template <typename Step>
  void take_step(const Step& step);
  void make_progress();
  void fail(const std::exception& error);
  void check_use(const vm::Command& command) const;
  void build(const v1::VmSpec& spec, uint64_t epoch, const vm::Identity& identity);
  void run(std::string_view from);
  bool may_regrow() const { return handover_.source() && handover_.source()->devices_may_regrow(); }
  void after_input();
  void append();
  void wake_at(Time time);
  void on_wake();
  void misuse(std::string_view what) const { observer().on_misuse(name_, what); }
  Machine& machine() { return guest_->machine(); }
  Observer& observer() const { return host_.environment().observer; }

  Host& host_;
  VmName name_;
  bool dead_ = false;
  uint64_t vm_id_ = 0;
  uint64_t epoch_ = 0;
  std::optional<Guest> guest_;
  std::unique_ptr<Receiver> receiver_;
  std::optional<Sender> sender_;
  handover::Handover handover_{*this};
  Bytes checkpoint_written_;
  // Set while an append is outstanding.
  Time repeat_append_at_ = kNever;
  Time wake_at_ = kNever;
};

}  // namespace baton::model
