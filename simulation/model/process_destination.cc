// A byte-free VM's process as the destination of an attempt.
#include "simulation/model/process.h"

namespace baton::model {

void Process::land(const peer::Chunk& chunk, const Payload& payload) {
  if (state_ == State::kDead) return;
  if (state_ != State::kIncoming) return misuse("a chunk landed in a VM that is not arriving");
  if (!incoming_->land(chunk, payload)) misuse("a chunk landed on state that was newer, or was still needed");
  // A device notices at once when the mark of a batch is garbled. Any other damage shows only in the digest.
  const bool marks_a_batch = !payload.batches.empty() && payload.batches.back().begin >= chunk.offset();
  if (marks_a_batch &&
      payload.token != token_of(attempt_, chunk.device(), chunk.offset(), chunk.offset() + chunk.bytes())) {
    fail("the stream of a device is garbled", /*corrupt=*/true);
  }
}

void Process::on_receive(AttemptNumber attempt, const vm::Receive& receive) {
  if (state_ == State::kEmpty) attempt_ = attempt;
  if (!build(receive.spec(), receive.epoch())) return;
  identity_ = receive.identity();
  state_ = State::kIncoming;
  incoming_ = std::make_unique<Incoming>(machine_->spec(), options().largest_device_window);
  vm::Event answer = event();
  answer.mutable_receiving();
  tell(std::move(answer));
}

void Process::on_load(const vm::Load& landed) {
  for (const vm::Load::Device& device : landed.devices()) offer(device.device(), device.offset());
  load();
}

void Process::on_catch_up() {
  vm::Event answer = event();
  answer.mutable_caught_up();
  tell(std::move(answer));
}

void Process::on_ping() {
  vm::Event answer = event();
  answer.mutable_pong();
  tell(std::move(answer));
}

void Process::on_verify(const peer::Finish& finish) {
  for (uint32_t device = 0; const uint64_t end : finish.stream_ends()) offer(device++, end);
  incoming_->finish = finish;
  load();
}

void Process::on_run(const peer::Seal& grant) {
  if (!incoming_->verified || grant != *incoming_->verified) {
    return fail("the grant names a state that this process has not verified");
  }
  incoming_.reset();
  renounced_ = arrived_by_ = std::exchange(attempt_, {});
  run("migration");
  arrival_ = machine_->arrive();
  observer().on_input(name_, machine_->snapshot());
  tell_running(arrived_by_);
}

void Process::offer(uint32_t device, uint64_t offset) {
  if (device >= incoming_->loaders().size() || !incoming_->loaders()[device].offer(offset)) {
    misuse("a device was told to load what has not landed");
  }
}

void Process::load() {
  if (hangs_ > 0) return await_device();
  vm::Event answer = event();
  bool all_idle = true;
  for (uint32_t device = 0; Loader & loader : incoming_->loaders()) {
    while (const auto generation = loader.advance(now())) observer().on_loaded(name_, attempt_, device, *generation);
    if (auto news = loader.news()) *answer.mutable_loading()->add_devices() = std::move(*news);
    wake_at(loader.busy_until());
    all_idle = all_idle && loader.idle();
    ++device;
  }
  if (answer.has_loading()) tell(std::move(answer));
  if (incoming_->finish && all_idle) verify();
}

void Process::verify() {
  MachineState saved;
  if (!saved.ParseFromString(incoming_->finish->machine_state())) return fail("its machine state is garbled");
  machine_->restore(saved, incoming_->token_sum() - saved.token_sum());
  incoming_->finish.reset();
  incoming_->verified = seal();
  vm::Event answer = event();
  *answer.mutable_verified() = seal();
  tell(std::move(answer));
}

}  // namespace baton::model
