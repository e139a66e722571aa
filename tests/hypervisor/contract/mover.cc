// Plays both agents of a migration.
#include "tests/hypervisor/contract/mover.h"

#include "hypervisor/backends.h"
#include "hypervisor/shape.h"

namespace baton::contract {

using vm::Event;

Mover::Mover(World& world, DrivenHost& from, DrivenHost& to, const v1::VmSpec& spec, uint64_t attempt,
             const std::string& migration)
    : world_(world), from_(from), to_(to), attempt_(attempt) {
  vm::Command receive = command(attempt, "receive { epoch: " + std::to_string(world.epoch + 1) + " }");
  *receive.mutable_receive()->mutable_spec() = spec;
  to_.launch(hypervisor::backend_of(spec));
  to_.send(receive);
  to_.await(Event::kReceiving);

  from_.send(attempt, "begin_precopy { migration: '" + migration + "' destination: 'new' protocol: 'reusable' }");
  const Event precopying = from_.await(Event::kPrecopying);
  for (const v1::DeviceGroup* device : hypervisor::devices_of(spec)) {
    window_sizes_.push_back(hypervisor::window_size(*device).count());
  }
  if (precopying.has_sharing()) {
    window_sizes_.assign(precopying.sharing().window_sizes().begin(), precopying.sharing().window_sizes().end());
  }
  statuses_.resize(window_sizes_.size());
  loading_.resize(window_sizes_.size());
  note(precopying.precopying());
}

void Mover::note(const vm::Devices& devices) {
  for (const vm::DeviceStatus& status : devices.devices()) {
    statuses_.at(status.device()) = status;
    regrowths_ += status.regrew();
    reads_unanswered_ -= status.read();
  }
}

void Mover::take_news() {
  if (const auto event = from_.take(Event::kFailed)) throw std::runtime_error("the source failed: " + event->failed());
  while (const auto event = from_.take(Event::kDevices)) {
    if (event->attempt() == attempt_) note(event->devices());
  }
  while (const auto event = to_.take(Event::kLoading)) {
    for (const vm::Loading::Device& device : event->loading().devices()) loading_.at(device.device()) = device;
  }
}

bool Mover::all_devices(const std::function<bool(uint32_t)>& condition) {
  take_news();
  for (uint32_t device = 0; device < statuses_.size(); ++device) {
    if (!condition(device)) return false;
  }
  return true;
}

void Mover::land(const peer::Chunk& chunk) {
  to_.land(from_, chunk, std::exchange(corrupt_at_, std::nullopt));
}

void Mover::copy_memory() {
  hypervisor::DirtyLog& log = from_.hypervisor().dirty_log(kVm);
  log.take_in_found();
  log.begin_round();
  for (peer::Chunk chunk; log.take(256_KiB, chunk), chunk.bytes() > 0; chunk.Clear()) {
    land(chunk);
    memory_sent_ += Bytes{chunk.bytes()};
    to_.send(attempt_, "load { memory: true }");
  }
}

void Mover::copy_devices(bool initial_only) {
  take_news();
  const std::vector<vm::DeviceStatus> before = statuses_;
  vm::Command read = command(attempt_, "read {}");
  for (uint32_t device = 0; device < before.size(); ++device) {
    vm::Read::Device& entry = *read.mutable_read()->add_devices();
    entry.set_device(device);
    entry.set_limit(loading_[device].taken() + window_sizes_[device]);
    entry.set_initial_only(initial_only);
    ++reads_unanswered_;
  }
  from_.send(read);
  world_.run_until([this] { return take_news(), reads_unanswered_ == 0; });

  vm::Command load = command(attempt_, "load {}");
  for (uint32_t device = 0; device < before.size(); ++device) {
    peer::Chunk chunk;
    chunk.set_device(device);
    chunk.set_offset(before[device].offset());
    chunk.set_bytes(statuses_[device].offset() - chunk.offset());
    if (chunk.bytes() > 0) land(chunk);
    vm::Load::Device& entry = *load.mutable_load()->add_devices();
    entry.set_device(device);
    entry.set_offset(statuses_[device].offset());
  }
  to_.send(load);
}

void Mover::load_initial_state() {
  do {
    copy_devices(/*initial_only=*/true);
    world_.run_until(
        [this] { return all_devices([this](uint32_t n) { return loading(n).taken() == status(n).offset(); }); });
  } while (!all_devices(
      [this](uint32_t n) { return status(n).initial_bytes() == 0 && loading(n).loaded() == status(n).offset(); }));
}

void Mover::pause(Duration budget) {
  from_.send(attempt_, "pause { budget_us: " + std::to_string(to_us(budget)) + " }");
  const Event paused = from_.await(Event::kPaused);
  take_news();
  note(paused.paused());
}

vm::Stopped Mover::stop_copy() {
  from_.send(attempt_, "stop_copy {}");
  return from_.await(Event::kStopped).stopped();
}

void Mover::send_rest(const vm::Stopped& stopped) {
  copy_memory();
  while (!all_devices([this](uint32_t n) { return status(n).ended(); })) copy_devices();
  vm::Command verify = command(attempt_, "verify {}");
  verify.mutable_verify()->set_machine_state(stopped.machine_state());
  for (const vm::DeviceStatus& status : statuses_) verify.mutable_verify()->add_stream_ends(status.offset());
  to_.send(verify);
}

peer::Seal Mover::finish(const vm::Stopped& stopped) {
  send_rest(stopped);
  return to_.await(Event::kVerified).verified();
}

void Mover::give_up(const peer::Seal& seal, Duration reserve) {
  from_.send(attempt_,
             "give_up { seal { " + seal.ShortDebugString() + " } reserve_us: " + std::to_string(to_us(reserve)) + " }");
}

void Mover::grant(const peer::Seal& seal) {
  to_.send(attempt_, "run { " + seal.ShortDebugString() + " }");
}

peer::Seal Mover::prepare() {
  load_initial_state();
  copy_memory();
  copy_devices();
  pause();
  const vm::Stopped stopped = stop_copy();
  peer::Seal verified = finish(stopped);
  EXPECT_EQ(verified.ShortDebugString(), stopped.seal().ShortDebugString());
  return verified;
}

void Mover::complete() {
  const peer::Seal seal = prepare();
  give_up(seal);
  from_.await(Event::kGaveUp);
  grant(seal);
  to_.await(Event::kRunning);
  ++world_.epoch;
  from_.crash();
}

}  // namespace baton::contract
