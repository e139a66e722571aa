// Carries out a destination's commands (proto/baton/vm.proto).
#include "hypervisor/handover/destination.h"

#include "hypervisor/handover/failure.h"
#include "hypervisor/peer_messages.h"

namespace baton::handover {
namespace {

// The source asks for its turn just before it pauses, and sends the grant just after the last state. But it may
// think better of either, and be unable to say so.
constexpr Duration kLongestExpectation = 500ms;

}  // namespace

Destination::Destination(const Backend& backend, Receiver& receiver, Outbox& outbox, uint64_t attempt)
    : backend_(backend), receiver_(receiver), outbox_(outbox), attempt_(attempt) {
  tell_when_ready();
}

void Destination::tell_when_ready() {
  if (told_ready_ || !receiver_.ready()) return;
  told_ready_ = true;
  vm::Event event;
  event.mutable_receiving();
  outbox_.tell(attempt_, std::move(event));
}

void Destination::on_command(const vm::Command& command) {
  if (command.attempt() != attempt_) return;
  if (command.has_run()) return on_run(command.run());
  if (command.has_ping()) {
    vm::Event event;
    event.mutable_pong();
    return outbox_.tell(attempt_, std::move(event));
  }
  if (command.has_stand_down()) pause_expected_until_ = kNever;
  if (finished_) return;
  if (command.has_load()) return receiver_.load(command.load());
  if (command.has_verify()) return on_verify(command.verify());
  if (command.has_catch_up()) return on_catch_up();
}

void Destination::on_run(const peer::Seal& seal) {
  if (!verified_ || seal != *verified_) throw CorruptState("the grant is not for the state that this host verified");
  granted_ = true;
}

void Destination::on_catch_up() {
  receiver_.catch_up();
  pause_expected_until_ = backend_.now() + kLongestExpectation;
  vm::Event event;
  event.mutable_caught_up();
  outbox_.tell(attempt_, std::move(event));
}

void Destination::on_verify(const peer::Finish& finish) {
  receiver_.finish(finish);
  finished_ = true;
  pause_expected_until_ = backend_.now() + kLongestExpectation;
}

void Destination::on_time() {
  tell_when_ready();
  if (backend_.now() >= pause_expected_until_) pause_expected_until_ = kNever;
  if (!finished_ || verified_) return;
  verified_ = receiver_.digest();
  if (!verified_) return;
  vm::Event event;
  *event.mutable_verified() = *verified_;
  outbox_.tell(attempt_, std::move(event));
}

}  // namespace baton::handover
