// Takes QEMU's stream from a socket, as far as the agent asks.
#include "qemu/sender.h"

#include <sys/socket.h>

#include "hypervisor/ipc/channel.h"

namespace baton::qemu {
namespace {

constexpr Duration kLookWhileParking = 200us;
// The watchdog gets its turn between two of these.
constexpr size_t kLargestRead = 1 << 20;
// QEMU's message MIG_RP_MSG_SHUT, by which a destination says that it has loaded everything. Baton checks that by the
// digest instead, so QEMU is told here, and no return path crosses the network.
constexpr std::array<uint8_t, 8> kLoaded{0, 1, 0, 4, 0, 0, 0, 0};

bool is_over(const std::string& status) {
  return status == "completed" || status == "cancelled" || status == "failed";
}

}  // namespace

void Sender::watch(hypervisor::Poller& poller) const {
  if (mode_ == Mode::kParking) poller.wake_by(Time::clock::now() + kLookWhileParking);
  if ((mode_ == Mode::kSaving || mode_ == Mode::kClosing) && socket_) poller.watch(socket_.get());
}

void Sender::on_wake() {
  if (mode_ == Mode::kParking && machine_.is_parked()) mode_ = Mode::kPrecopy;
  if (mode_ == Mode::kSaving) {
    continue_switchover();
    receive_unasked();
  }
  if (mode_ != Mode::kClosing) return;
  receive_unasked();
  saved_ = std::vector<std::byte>();
  saved_taken_ = 0;
  if (!socket_ && is_over(machine_.migration())) mode_ = Mode::kIdle;
}

std::string Sender::trouble() const {
  if (mode_ == Mode::kIdle || mode_ == Mode::kClosing) return "";
  if (asked_to_throttle_) return "the backend qemu cannot throttle a guest; migrate with --max-throttle 0";
  if (machine_.migration() == "failed") return "QEMU's migration failed; the agent's log has what it said";
  // It was read during the pause, or the kernel would not say that it was not parked.
  const bool went_ahead = machine_.migration() == "pre-switchover" && machine_.should_run();
  return went_ahead ? "QEMU had begun its switchover, so the pause could be undone only by starting again" : "";
}

void Sender::start_streams() {
  stream_.emplace();
  Descriptor far_end;
  std::tie(socket_, far_end) = hypervisor::socket_pair();
  mode_ = Mode::kPrecopy;
  continued_ = false;
  remaining_ = machine_.spec().memory_bytes();
  machine_.migrate("migrate", far_end);
  report();
}

void Sender::close() {
  if (mode_ != Mode::kIdle && mode_ != Mode::kClosing) {
    mode_ = Mode::kClosing;
    stream_.reset();
    machine_.monitor().post({.name = "migrate_cancel"});
  }
  machine_.run();
}

void Sender::query() {
  const auto on_return = [this](const nlohmann::json& info) {
    if (info.contains("ram")) remaining_ = info["ram"].at("remaining");
    if (stream_) report();
  };
  machine_.monitor().post({.name = "query-migrate", .on_return = on_return});
}

void Sender::prepare_to_stop() {
  if (!machine_.is_parked()) mode_ = Mode::kParking;
}

Time Sender::stop() {
  const Time asked_at = Time::clock::now();
  machine_.stop();
  report();
  return asked_at;
}

void Sender::read(const vm::Read& read) {
  for (const vm::Read::Device& request : read.devices()) {
    if (request.device() != 0) continue;
    // None of the stream is initial state.
    for (bool more = !request.initial_only(); more;) {
      const std::span<std::byte> room = stream_->next(request.limit());
      const size_t length = mode_ == Mode::kSaving ? take_saved(room) : receive(room);
      stream_->advance(length);
      more = length > 0;
    }
    report().set_read(true);
  }
}

size_t Sender::receive(std::span<std::byte> into) {
  if (!socket_ || into.empty()) return 0;
  const ssize_t length = ::recv(socket_.get(), into.data(), into.size(), MSG_DONTWAIT);
  if (length == 0 || (length < 0 && errno != EAGAIN)) socket_ = {};
  if (length <= 0) return 0;
  if (stream_) stream_->hash(into.first(length));
  return length;
}

void Sender::receive_unasked() {
  static std::array<std::byte, kLargestRead> bytes;
  saved_.insert(saved_.end(), bytes.begin(), bytes.begin() + receive(bytes));
}

size_t Sender::take_saved(std::span<std::byte> into) {
  const size_t length = std::min(into.size(), saved_.size() - saved_taken_);
  std::copy_n(saved_.data() + saved_taken_, length, into.data());
  saved_taken_ += length;
  return length;
}

void Sender::save() {
  machine_.record("switchover");
  mode_ = Mode::kSaving;
  on_wake();
}

void Sender::continue_switchover() {
  if (machine_.migration() != "pre-switchover" || std::exchange(continued_, true)) return;
  machine_.monitor().post({.name = "migrate-continue", .arguments = {{"state", "pre-switchover"}}});
  ::send(socket_.get(), kLoaded.data(), kLoaded.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

std::optional<vm::Stopped> Sender::saved() {
  if (socket_ || machine_.migration() != "completed") return std::nullopt;
  vm::Stopped stopped;
  *stopped.mutable_seal() = stream_->seal();
  return stopped;
}

vm::DeviceStatus& Sender::report() {
  vm::DeviceStatus& status = *statuses_.add_devices();
  const size_t unread = saved_.size() - saved_taken_;
  status.set_offset(stream_->offset());
  status.set_dirty_bytes(mode_ == Mode::kSaving ? unread : remaining_);
  status.set_ended(mode_ == Mode::kSaving && !socket_ && unread == 0);
  return status;
}

}  // namespace baton::qemu
