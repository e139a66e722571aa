// Answers that come after an attempt has ended are dropped. The next begins only once all have come.
#include "qemu/vfio/live/sender.h"

#include "base/check.h"
#include "hypervisor/handover/failure.h"

namespace baton::qemu::vfio {
namespace {

// A driver has no way to announce a regrowth.
constexpr Duration kLookEvery = 100ms;

}  // namespace

void Sender::watch(hypervisor::Poller& poller) const {
  if (stage_ == Stage::kPrecopy && bank_.idle()) poller.wake_by(look_at_);
}

void Sender::on_wake() {
  if (stage_ == Stage::kPrecopy && bank_.idle() && Time::clock::now() >= look_at_) ask_all(/*only_for_news=*/true);
  if (stage_ == Stage::kAwaitingVcpus && bank_.vcpus_are_stopped()) {
    stage_ = Stage::kAsking;
    query();
  }
  if (stage_ == Stage::kAsking && bank_.idle()) {
    stage_ = Stage::kQuieting;
    bank_.bring_to(Activity::kQuiet);
  }
  // Until the last was quiet, its DMA could have made another regrow.
  if (stage_ == Stage::kQuieting && bank_.is_at(Activity::kQuiet)) {
    stage_ = Stage::kPaused;
    query();
  }
  if (stage_ != Stage::kStopping || !bank_.is_at(Activity::kStopped)) return;
  stage_ = Stage::kStopCopy;
  for (Device& device : devices_) {
    if (const auto request = std::exchange(device.waiting_read, std::nullopt)) start_read(*request);
  }
}

bool Sender::busy() const {
  return !bank_.idle() || bank_.is_changing() || (stage_ >= Stage::kAwaitingVcpus && stage_ < Stage::kPaused);
}

std::string Sender::trouble() const {
  const std::vector<uint32_t> devices = troubled_devices();
  return devices.empty() ? "" : handover::DeviceFailure(devices, bank_.trouble()->what).what();
}

std::vector<uint32_t> Sender::troubled_devices() const {
  if (stage_ == Stage::kIdle || !bank_.trouble()) return {};
  return {bank_.trouble()->device};
}

vm::Devices Sender::take_statuses() {
  vm::Devices statuses;
  for (auto& [device, status] : std::exchange(statuses_, {})) *statuses.add_devices() = std::move(status);
  return statuses;
}

void Sender::open(uint64_t /*attempt*/, const vm::BeginPrecopy& begin) {
  if (std::exchange(migration_, begin.migration()) != begin.migration()) bank_.forget_pauses();
}

void Sender::close() {
  if (std::exchange(stage_, Stage::kIdle) != Stage::kIdle) bank_.end_saving();
  devices_.clear();
}

void Sender::start_streams() {
  bank_.forget_trouble();
  stage_ = Stage::kPrecopy;
  for (uint32_t device = 0; device < bank_.size(); ++device) {
    devices_.push_back({Stream(shared_, device)});
    bank_.post(device, [this, device](Function& function) {
      return [this, device, estimate = function.begin_saving()] {
        if (stage_ != Stage::kIdle) report(device, estimate);
      };
    });
  }
}

void Sender::ask_all(bool only_for_news) {
  look_at_ = kNever;
  for (uint32_t device = 0; device < bank_.size(); ++device) {
    bank_.post(device, [this, device, only_for_news](Function& function) {
      return [this, device, only_for_news, estimate = function.query()] {
        if (stage_ == Stage::kIdle) return;
        look_at_ = Time::clock::now() + kLookEvery;
        if (!only_for_news || estimate.regrew || devices_[device].latest.failed) report(device, estimate);
      };
    });
  }
}

Time Sender::stop() {
  stage_ = Stage::kAwaitingVcpus;
  return Time::clock::now();
}

void Sender::resume() {
  stage_ = Stage::kPrecopy;
  look_at_ = Time::clock::now();
}

void Sender::suspend() {
  bank_.forget_trouble();
  bank_.bring_to(Activity::kStopped);
}

void Sender::save() {
  BATON_CHECK(stage_ == Stage::kPaused);
  stage_ = Stage::kStopping;
  bank_.bring_to(Activity::kStopped);
}

void Sender::read(const vm::Read& read) {
  for (const vm::Read::Device& request : read.devices()) {
    if (request.device() >= devices_.size()) continue;
    stage_ == Stage::kStopping ? void(devices_[request.device()].waiting_read = request) : start_read(request);
  }
}

// The agent has one read out for each device, so the offset stays as it is meanwhile.
void Sender::start_read(const vm::Read::Device& request) {
  const uint32_t device = request.device();
  const uint64_t room = request.limit() - std::min(request.limit(), devices_[device].stream.offset());
  bank_.post(device, [this, device, room, initial_only = request.initial_only()](Function& function) {
    return [this, device, piece = function.read(room, initial_only)] {
      if (stage_ == Stage::kIdle) return;
      devices_[device].stream.append(piece.frames.bytes());
      report(device, piece.estimate).set_read(true);
    };
  });
}

vm::DeviceStatus& Sender::report(uint32_t device, const Estimate& estimate) {
  look_at_ = Time::clock::now() + kLookEvery;
  devices_[device].latest = estimate;
  vm::DeviceStatus& status = statuses_[device];
  status.set_device(device);
  status.set_offset(devices_[device].stream.offset());
  status.set_initial_bytes(estimate.initial_bytes);
  status.set_dirty_bytes(estimate.dirty_bytes);
  status.set_stop_copy_bytes(estimate.stop_copy_bytes);
  status.set_regrew(status.regrew() || estimate.regrew);
  status.set_failed(estimate.failed);
  status.set_ended(estimate.ended);
  return status;
}

std::optional<vm::Stopped> Sender::saved() {
  if (stage_ != Stage::kStopCopy || bank_.trouble()) return std::nullopt;
  vm::Stopped stopped;
  for (const Device& device : devices_) {
    if (!device.latest.ended) return std::nullopt;
    device.stream.add_to(*stopped.mutable_seal());
  }
  return stopped;
}

}  // namespace baton::qemu::vfio
