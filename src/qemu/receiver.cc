// Feeds QEMU its stream, and says what it then holds.
#include "qemu/receiver.h"

#include <thread>

#include "hypervisor/handover/failure.h"
#include "hypervisor/ipc/channel.h"
#include "qemu/cache_mode.h"

namespace baton::qemu {
namespace {

constexpr Duration kLookAtPortsEvery = 20ms;
constexpr Duration kLookForSizesEvery = 200us;

IncomingSocket begin_incoming(Machine& machine) {
  auto [socket, far_end] = hypervisor::socket_pair();
  machine.migrate("migrate-incoming", far_end);
  return {std::move(socket), /*holds_end=*/machine.spec().qemu().compare_memory()};
}

// A mount may cache a file's size from before the source's last writes, and QEMU would take all beyond that for zeros.
// The storage may hang, so a thread asks, while QEMU loads the devices.
std::future<void> refresh_sizes(const std::shared_ptr<const std::vector<ImageFile>>& files) {
  const auto can_grow = [](const ImageFile& image) { return image.is_written() && image.is_qcow2(); };
  if (std::ranges::none_of(*files, can_grow)) return {};
  std::packaged_task<void()> ask([files, can_grow] {
    for (const ImageFile& image : *files) {
      if (can_grow(image)) image.stamp();
    }
  });
  std::future<void> done = ask.get_future();
  std::thread(std::move(ask)).detach();
  return done;
}

}  // namespace

Receiver::Receiver(Machine& machine, const hypervisor::SharedLayout& shared, bool takes_pages)
    : number_(stream_number(shared)),
      stream_(shared),
      machine_(machine),
      socket_(begin_incoming(machine)),
      guest_layout_(takes_pages ? std::make_unique<hypervisor::SharedLayout>(machine.memory()) : nullptr) {}

bool Receiver::has_more_for_qemu() const {
  return stream_.offset() < landed_ || (pages_ && pages_->for_qemu().size() > 0);
}

void Receiver::watch(hypervisor::Poller& poller) const {
  socket_.watch(poller, has_more_for_qemu());
  if (pages_) pages_->watch(poller);
  if (!ports_forward_) poller.wake_by(Time::clock::now() + kLookAtPortsEvery);
  if (sizes_.valid()) poller.wake_by(Time::clock::now() + kLookForSizesEvery);
  if (memory_digest_.under_way()) poller.wake_by(Time::clock::now());
}

std::optional<vm::Loading> Receiver::on_wake() {
  if (!ports_forward_) ports_forward_ = std::ranges::all_of(machine_.nics(), &Nic::forwards);
  socket_.on_wake();
  if (sizes_.valid() && sizes_.wait_for(0s) == std::future_status::ready) sizes_.get();
  // After a failure QEMU exits, and says why.
  const bool has_more = has_more_for_qemu() || socket_.holds_some();
  if (!socket_.is_open() && has_more && machine_.migration() == "completed") {
    throw handover::CorruptState("QEMU did not take all of the VM's state");
  }

  const uint64_t before = stream_.offset();
  while (stream_.offset() < landed_) {
    const std::span<std::byte> bytes = stream_.next(landed_);
    const size_t length = take(bytes);
    if (length == 0) break;
    stream_.hash(bytes.first(length));
    stream_.advance(length);
  }
  if (pages_) {
    if (machine_.images().taken()) pages_->on_machine_built();
    feed_qemu();
    pages_->hash_some();
  }
  if (stream_.offset() == before) return std::nullopt;
  vm::Loading loading;
  vm::Loading::Device& progress = *loading.add_devices();
  progress.set_device(number_);
  progress.set_taken(stream_.offset());
  progress.set_loaded(stream_.offset());
  return loading;
}

size_t Receiver::take(std::span<const std::byte> bytes) {
  if (stream_.offset() == 0 && guest_layout_ && ArrivingPages::begins(bytes.front())) pages_.emplace(*guest_layout_);
  if (stream_.offset() == 0 && !pages_) machine_.on_memory_in_stream();
  if (!pages_) return socket_.write(bytes);
  pages_->add(bytes);
  return bytes.size();
}

void Receiver::feed_qemu() {
  ByteQueue& queue = pages_->for_qemu();
  for (size_t length = 1; length > 0 && queue.size() > 0; queue.drop(length)) length = socket_.write(queue.bytes());
}

void Receiver::catch_up() {
  if (pages_) pages_->hash_all();
}

void Receiver::load(const vm::Load& load) {
  for (const vm::Load::Device& device : load.devices()) {
    if (device.device() == number_) landed_ = std::max(landed_, device.offset());
  }
}

void Receiver::finish(const peer::Finish& finish) {
  vm::QemuHandover handover;
  if (!handover.ParseFromString(finish.machine_state()) || std::cmp_not_equal(finish.stream_ends_size(), number_ + 1)) {
    throw handover::CorruptState("the VM's state was damaged on its way here");
  }
  // Placement goes by what the source offers now, which need not be what the guest was started with.
  if (handover.accelerator() != machine_.accelerator()) {
    throw std::runtime_error("the guest was not started with this host's " + std::string(machine_.accelerator()));
  }
  machine_.require_levels(to_levels(handover.levels()));
  machine_.images().require_same(handover.images());
  sizes_ = refresh_sizes(machine_.images().files());
  machine_.halts().on_arrival(handover.halt());
  machine_.console().restore(std::move(*handover.mutable_console()));
  step_ = handover.step();
  sources_memory_ = handover.memory();
  sources_pages_digest_ = handover.pages_digest();
  finished_ = true;
  landed_ = std::max(landed_, *finish.stream_ends().rbegin());
}

std::optional<PagesDigests> Receiver::pages_digests() const {
  if (!pages_) return std::nullopt;
  return PagesDigests{.named = sources_pages_digest_, .landed = pages_->digest()};
}

// No page can land any more. True once QEMU has been given the devices' state.
bool Receiver::release_devices() {
  if (has_released_devices_) return true;
  if (stream_.offset() < landed_ || !pages_->hash_some()) return false;
  if (may_load_devices_ && !may_load_devices_()) return false;
  // A comparison goes on, to name the pages.
  if (machine_.memory_to_compare() < 0) require_same_pages(pages_digests().value());
  pages_->on_all_landed();
  feed_qemu();
  return has_released_devices_ = true;
}

std::optional<peer::Seal> Receiver::digest() {
  if ((pages_ && !release_devices()) || has_more_for_qemu() || !socket_.reach_last_byte()) return std::nullopt;
  const std::optional<uint64_t> memory =
      memory_digest_.advance(machine_.memory_to_compare(), machine_.spec().memory_bytes());
  if (!memory) return std::nullopt;
  socket_.release();
  if (machine_.migration() != "completed") return std::nullopt;
  if (machine_.memory_to_compare() >= 0) {
    require_same_memory(memory_digest_, sources_memory_, stream_.digest(), pages_digests());
  }
  if (!std::exchange(has_restored_disks_, true)) restore_cache_modes(machine_.disks(), machine_.monitor());
  if (!machine_.monitor().idle() || sizes_.valid()) return std::nullopt;
  if (!std::ranges::all_of(machine_.nics(), &Nic::forwards)) {
    throw std::runtime_error("a bridge has stopped forwarding the guest's frames; check this host's network");
  }
  for (Nic& nic : machine_.nics()) nic.prepare_to_announce();
  peer::Seal seal = stream_.seal(*memory ^ (pages_ ? pages_->digest() : 0));
  machine_.history().on_arrived(step_, seal.digest());
  return seal;
}

}  // namespace baton::qemu
