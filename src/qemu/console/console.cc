// Copies between QEMU's socket, the log and the clients.
#include "qemu/console/console.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <random>

#include "hypervisor/ipc/run_folder.h"

namespace baton::qemu {
namespace {

// The run folder is in memory. One older log is kept.
constexpr size_t kLargestLog = 512 << 10;
constexpr size_t kMostClients = 16;
constexpr Duration kGatherFor = 2ms;

Descriptor open_log(const std::filesystem::path& path) {
  return Descriptor{::open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600)};
}

uint64_t new_stream() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>(1)(random);
}

// All of it in one read, so that another reader of the socket can have taken only what came before.
std::string take_all(const Descriptor& socket) {
  int waiting = 0;
  if (::ioctl(socket.get(), FIONREAD, &waiting) != 0 || waiting == 0) return {};
  std::string bytes(waiting, '\0');
  bytes.resize(std::max<ssize_t>(::recv(socket.get(), bytes.data(), bytes.size(), MSG_DONTWAIT), 0));
  return bytes;
}

ssize_t send_now(const Descriptor& socket, std::string_view text) {
  return ::send(socket.get(), text.data(), text.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace

Console::Console(const std::filesystem::path& run_folder)
    : listener_(hypervisor::RunFolder(run_folder).listen(hypervisor::kConsoleSocket)),
      log_path_(run_folder / "console.log"),
      log_(open_log(log_path_)),
      line_(new_stream()) {
  std::tie(port_, far_end_) = hypervisor::socket_pair();
  // Input that the guest has not read goes with it, inside its pause. The kernel raises this to a few KiB.
  const int least = 1;
  ::setsockopt(port_.get(), SOL_SOCKET, SO_SNDBUF, &least, sizeof least);
}

void Console::watch(hypervisor::Poller& poller) const {
  Time::clock::now() < next_read_ ? poller.wake_by(next_read_) : poller.watch(port_.get());
  poller.watch(listener_.get());
  poller.wake_by(line_.next_wake());
  if (!guest_runs_) return;
  if (!line_.input().empty()) return poller.watch(port_.get(), POLLOUT);
  for (const Descriptor& client : clients_) poller.watch(client.get());
}

void Console::on_wake(const hypervisor::Poller& poller) {
  if (poller.ready(port_.get())) flush();
  std::erase_if(clients_, [&](const Descriptor& client) {
    if (!poller.ready(client.get())) return false;
    std::array<char, 4096> typed{};
    const ssize_t length = ::recv(client.get(), typed.data(), typed.size(), MSG_DONTWAIT);
    if (length > 0) line_.input().append(typed.data(), length);
    return length == 0 || (length < 0 && errno != EAGAIN);
  });
  std::string& input = line_.input();
  if (guest_runs_ && !input.empty()) input.erase(0, std::max<ssize_t>(send_now(port_, input), 0));
  if (poller.ready(listener_.get())) accept();
  // What the guest has brought along, once its pause is over.
  if (guest_runs_ && logged_ != line_.output_end()) update_log();
}

void Console::flush() {
  const std::string text = take_all(port_);
  if (text.empty()) return;
  next_read_ = Time::clock::now() + kGatherFor;
  line_.on_output(text);
  update_log();
  for (const Descriptor& client : clients_) send_now(client, text);
}

void Console::on_stop() {
  guest_runs_ = false;
  line_.input().insert(0, take_all(far_end_));
}

vm::ConsoleState Console::save() {
  flush();
  return line_.save();
}

void Console::restore(vm::ConsoleState state) {
  if (state.stream() != 0) line_.restore(std::move(state));
}

void Console::accept() {
  Descriptor client{::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)};
  if (!client || clients_.size() == kMostClients) return;
  send_now(client, line_.output());
  clients_.push_back(std::move(client));
}

// A full disk costs only the log.
void Console::update_log() {
  std::string_view text = line_.output();
  text.remove_prefix(text.size() - std::min<uint64_t>(text.size(), line_.output_end() - logged_));
  logged_ = line_.output_end();
  if (log_size_ + text.size() > kLargestLog) {
    std::rename(log_path_.c_str(), (log_path_.string() + ".old").c_str());
    log_ = open_log(log_path_);
    log_size_ = 0;
  }
  log_size_ += std::max<ssize_t>(::write(log_.get(), text.data(), text.size()), 0);
}

}  // namespace baton::qemu
