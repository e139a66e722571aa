// What each kind of VM process supplies to the handover. The backend moves state; it decides nothing.
//
// A method that starts work may return before the work is done, and work is done in the order in which it was asked
// for. The process calls Handover::on_time whenever something may have finished. Any method may throw, and the
// process then says `failed` and exits. A std::system_error from an attempt's commands ends only that attempt.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "baton/vm.pb.h"

namespace baton::handover {

// A guest that has run here, as the source of one attempt at a time.
class Sender {
 public:
  virtual ~Sender() = default;

  // Some work is unfinished, other than save().
  virtual bool busy() const = 0;
  // The devices that have owed an answer for too long.
  virtual std::vector<uint32_t> hung() const = 0;
  // Why the attempt cannot go on, although the guest can; or nothing.
  virtual std::string trouble() const { return ""; }
  // If every other attempt would meet that trouble too: what an operator must do.
  virtual std::string remedy() const { return ""; }
  // Those that are the cause of that trouble, if any.
  virtual std::vector<uint32_t> troubled_devices() const { return {}; }
  // What the devices have reported since the last call, in order.
  virtual vm::Devices take_statuses() = 0;
  // The time to allow for telling every device one thing; and for a stopped guest to run again.
  virtual Duration time_to_reach() const = 0;
  virtual Duration time_to_resume() const = 0;

  // An attempt lasts from open() until close(), which discards its streams and runs the guest if it is stopped.
  // Either may come while it is busy.
  virtual void open(uint64_t attempt, const vm::BeginPrecopy& begin) = 0;
  virtual void close() = 0;

  // Each of these three comes when it is not busy, and has every device report.
  virtual void start_streams() = 0;
  virtual void query() = 0;
  // Returns the earliest time at which the guest may have stopped.
  virtual Time stop() = 0;

  virtual void read(const vm::Read& read) = 0;
  virtual void throttle(uint32_t percent) = 0;
  // Undoes stop(), finished or not. The streams go on.
  virtual void resume() = 0;
  // Stops the guest outside any attempt, until close(). It may come while it is busy.
  virtual void suspend() { stop(); }
  // Begins stop-copy. Reads go on meanwhile, and saved() is asked until it has the state's digest.
  virtual void save() = 0;
  virtual std::optional<vm::Stopped> saved() = 0;

  // Work that these two start is waited for while the guest still runs.
  virtual void provoke(const vm::Provoke& /*provoke*/) {}
  virtual void prepare_to_stop() {}
  // stop() or suspend() has finished.
  virtual void on_stopped() {}
  virtual void on_gave_up(Time /*at*/) {}
  // The agent no longer reads the last attempt's streams.
  virtual void on_renounced() {}
};

// A guest that is arriving. It sends the `loading` events itself.
class Receiver {
 public:
  virtual ~Receiver() = default;

  // This host has set up all that the guest will need. Its source is told to begin only then.
  virtual bool ready() const { return true; }
  virtual void load(const vm::Load& load) = 0;
  // A pause is near. Returns once it has done all that it can do beforehand.
  virtual void catch_up() {}
  // Everything has landed. digest() is then asked until it is all loaded.
  virtual void finish(const peer::Finish& finish) = 0;
  virtual std::optional<peer::Seal> digest() = 0;
};

class Backend {
 public:
  virtual ~Backend() = default;

  virtual Time now() const = 0;
  // The event is lost if there is no agent.
  virtual void tell_agent(vm::Event event) = 0;
  // False if it runs in its agent's own process, which then need not ping it.
  virtual bool can_freeze() const { return true; }

  // A process is given one of these two. `promised` is vm.Command.promised_bytes. boot() returns vm.Standing.from.
  virtual std::string boot(const vm::Start& start, Bytes promised) = 0;
  virtual Receiver& receive(uint64_t attempt, const vm::Receive& receive, Bytes promised) = 0;
  // Runs the guest that it has received. The Receiver is not used again.
  virtual void arrive(uint64_t attempt) = 0;
  // One of those three is unfinished, or a guest that was stopped has yet to run again.
  virtual bool starting() const = 0;

  // The rest are called only after boot() or arrive().
  virtual Sender& sender() = 0;
  virtual const v1::VmSpec& spec() const = 0;
  // For a backend with a journal: a compacting entry that ends with the latest input, and two commands.
  virtual std::optional<journal::Entry> journal_snapshot() { return std::nullopt; }
  virtual void on_appended(const journal::Appended& /*appended*/) {}
  virtual void on_checkpoint(Bytes /*allowance*/) {}
  // For a real guest.
  virtual void on_power_button(bool /*pressed*/) {}
};

}  // namespace baton::handover
