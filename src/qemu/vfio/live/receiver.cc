// A driver's write returns once the device has loaded those bytes, which is what an acknowledgment rests on.
#include "qemu/vfio/live/receiver.h"

#include "hypervisor/handover/failure.h"

namespace baton::qemu::vfio {
namespace {

// Two of the largest frames, so that one is copied while the other loads.
constexpr uint64_t kMostUnloaded = (2 << 20) + 2 * sizeof(FrameHeader);
constexpr const char* kDamaged = "a device's state was damaged on its way here";

}  // namespace

Receiver::Receiver(Bank& bank, const hypervisor::SharedLayout& shared, std::function<bool()> qemu_has_loaded)
    : bank_(bank), qemu_has_loaded_(std::move(qemu_has_loaded)) {
  for (uint32_t number = 0; number < stream_number(shared); ++number) {
    devices_.push_back({Stream(shared, number)});
    devices_.back().progress.set_device(number);
  }
}

std::optional<vm::Loading> Receiver::on_wake() {
  if (const std::optional<Bank::Trouble>& trouble = bank_.trouble()) {
    throw handover::DeviceFailure({trouble->device}, trouble->what + "; if its firmware differs, set vfio-tag");
  }
  if (stage_ == Stage::kAwaitingDevices && bank_.size() == devices_.size()) {
    stage_ = Stage::kOpening;
    bank_.begin_loading();
  }
  if (stage_ == Stage::kOpening && bank_.idle()) stage_ = Stage::kLoading;
  vm::Loading news;
  for (uint32_t number = 0; number < devices_.size() && ready(); ++number) {
    feed(number);
    if (std::exchange(devices_[number].has_news, false)) *news.add_devices() = devices_[number].progress;
  }
  return news.devices().empty() ? std::nullopt : std::optional(std::move(news));
}

void Receiver::feed(uint32_t number) try {
  Device& device = devices_[number];
  const uint64_t limit = std::min(device.landed, device.progress.loaded() + kMostUnloaded);
  while (device.stream.offset() < limit) {
    const std::span<const std::byte> bytes = device.stream.next(limit);
    device.reader.add(bytes);
    device.stream.hash(bytes);
    device.stream.advance(bytes.size());
    device.progress.set_taken(device.stream.offset());
    device.has_news = true;
    while (const std::optional<FrameReader::Frame> frame = device.reader.next()) give(number, *frame);
  }
  const bool has_all = stage_ >= Stage::kFinished && device.stream.offset() == device.landed;
  if (has_all && !device.reader.is_between_frames()) throw handover::CorruptState(kDamaged);
} catch (const GarbledFrame&) {
  throw handover::CorruptState(kDamaged);
}

void Receiver::give(uint32_t number, const FrameReader::Frame& frame) {
  Device& device = devices_[number];
  const bool is_bulk = frame.kind == FrameKind::kBulk;
  if (frame.kind == FrameKind::kNewBatch) {
    device.progress.set_newest_batch(device.given);
  } else if (!is_bulk && frame.kind != FrameKind::kMoreOfBatch) {
    throw handover::CorruptState(kDamaged);
  }
  device.given += sizeof(FrameHeader) + frame.payload.size();
  bank_.post(number, [&device, is_bulk, end = device.given,
                      bytes = std::vector(frame.payload.begin(), frame.payload.end())](Function& function) {
    const Time began = Time::clock::now();
    function.load(bytes);
    return [&device, is_bulk, end, size = bytes.size(), took = Time::clock::now() - began] {
      device.has_news = true;
      device.progress.set_loaded(end);
      if (!is_bulk) return;
      device.progress.set_bulk_bytes(device.progress.bulk_bytes() + size);
      device.progress.set_bulk_us(device.progress.bulk_us() + to_us(took));
    };
  });
}

void Receiver::load(const vm::Load& load) {
  for (const vm::Load::Device& news : load.devices()) {
    Device& device = devices_.at(news.device());
    device.landed = std::max(device.landed, news.offset());
  }
}

void Receiver::finish(const peer::Finish& finish) {
  if (stage_ != Stage::kLoading || std::cmp_not_equal(finish.stream_ends_size(), devices_.size()))
    throw handover::CorruptState(kDamaged);
  stage_ = Stage::kFinished;
  for (int number = 0; Device & device : devices_)
    device.landed = std::max(device.landed, finish.stream_ends(number++));
}

bool Receiver::have_loaded_all() const {
  const auto has_loaded = [](const Device& device) { return device.progress.loaded() == device.landed; };
  return stage_ >= Stage::kFinished && std::ranges::all_of(devices_, has_loaded);
}

std::optional<peer::Seal> Receiver::digest() {
  if (stage_ == Stage::kFinished && have_loaded_all() && qemu_has_loaded_()) {
    stage_ = Stage::kStopping;
    bank_.end_loading();
  }
  if (stage_ != Stage::kStopping || !bank_.is_at(Activity::kStopped)) return std::nullopt;
  peer::Seal seal;
  for (const Device& device : devices_) device.stream.add_to(seal);
  return seal;
}

}  // namespace baton::qemu::vfio
