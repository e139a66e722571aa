// Copies between QEMU's socket, the log and the clients.
#include "qemu/machine/console.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <array>

#include "hypervisor/ipc/run_folder.h"

namespace baton::qemu {
namespace {

// The run folder is in memory. One older log is kept.
constexpr size_t kLargestLog = 512 << 10;
// A new client is shown this much of what came before.
constexpr size_t kBacklog = 32 << 10;
constexpr size_t kMostClients = 16;
constexpr Duration kGatherFor = 2ms;

Descriptor open_log(const std::filesystem::path& path) {
  return Descriptor{::open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600)};
}

ssize_t send_now(const Descriptor& socket, std::string_view text) {
  return ::send(socket.get(), text.data(), text.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace

Console::Console(const std::filesystem::path& run_folder)
    : listener_(hypervisor::RunFolder(run_folder).listen(hypervisor::kConsoleSocket)),
      log_path_(run_folder / "console.log"),
      log_(open_log(log_path_)) {
  std::tie(port_, far_end_) = hypervisor::socket_pair();
}

void Console::watch(hypervisor::Poller& poller) const {
  Time::clock::now() < next_read_ ? poller.wake_by(next_read_) : poller.watch(port_.get());
  poller.watch(listener_.get());
  if (!input_.empty()) return poller.watch(port_.get(), POLLOUT);
  for (const Descriptor& client : clients_) poller.watch(client.get());
}

void Console::on_wake(const hypervisor::Poller& poller) {
  if (poller.ready(port_.get())) flush();
  std::erase_if(clients_, [&](const Descriptor& client) {
    if (!poller.ready(client.get())) return false;
    std::array<char, 4096> typed{};
    const ssize_t length = ::recv(client.get(), typed.data(), typed.size(), MSG_DONTWAIT);
    if (length > 0) input_.append(typed.data(), length);
    return length == 0 || (length < 0 && errno != EAGAIN);
  });
  if (!input_.empty()) input_.erase(0, std::max<ssize_t>(send_now(port_, input_), 0));
  if (poller.ready(listener_.get())) accept();
}

void Console::flush() {
  std::array<char, 4096> bytes{};
  const ssize_t length = ::recv(port_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  if (length <= 0) return;
  next_read_ = Time::clock::now() + kGatherFor;
  const std::string_view text(bytes.data(), length);
  append_to_log(text);
  for (const Descriptor& client : clients_) send_now(client, text);
}

void Console::accept() {
  Descriptor client{::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)};
  if (!client || clients_.size() == kMostClients) return;
  std::string backlog(std::min(log_size_, kBacklog), '\0');
  const auto start = static_cast<off_t>(log_size_ - backlog.size());
  if (::pread(log_.get(), backlog.data(), backlog.size(), start) > 0) send_now(client, backlog);
  clients_.push_back(std::move(client));
}

// A full disk costs only the log.
void Console::append_to_log(std::string_view text) {
  if (log_size_ + text.size() > kLargestLog) {
    std::rename(log_path_.c_str(), (log_path_.string() + ".old").c_str());
    log_ = open_log(log_path_);
    log_size_ = 0;
  }
  log_size_ += std::max<ssize_t>(::write(log_.get(), text.data(), text.size()), 0);
}

}  // namespace baton::qemu
