// Writes commands, and reads one JSON message from each line.
#include "qemu/machine/monitor.h"

#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/system_error.h"

namespace baton::qemu {
namespace {

// Earlier ones either cannot be held in precopy, or have not been tried.
constexpr int kOldestMajorVersion = 10;

std::string checked_version(const nlohmann::json& version) {
  std::string release =
      version.at("major").dump() + "." + version.at("minor").dump() + "." + version.at("micro").dump();
  if (version.at("major") >= kOldestMajorVersion) return release;
  throw std::runtime_error("this host has QEMU " + release + "; install version " +
                           std::to_string(kOldestMajorVersion) + " or later");
}

}  // namespace

Monitor::Monitor(Descriptor socket, OnEvent on_event) : socket_(std::move(socket)), on_event_(std::move(on_event)) {
  post({.name = "qmp_capabilities"});
}

// Only a few commands are ever unanswered, so the socket always has room.
void Monitor::post(Command command) {
  std::string line = nlohmann::json{{"execute", command.name}, {"arguments", command.arguments}}.dump() + '\n';
  iovec bytes{line.data(), line.size()};
  msghdr message{.msg_iov = &bytes, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  if (command.descriptor >= 0) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(sizeof(int));
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), &command.descriptor, sizeof(int));
  }
  // If QEMU has gone, its last messages are still to be read.
  if (::sendmsg(fd(), &message, MSG_DONTWAIT | MSG_NOSIGNAL) != std::ssize(line) && errno != EPIPE &&
      errno != ECONNRESET) {
    throw_system_error("cannot write to QEMU's monitor");
  }
  if (idle()) heard_at_ = Time::clock::now();
  unanswered_.push_back(std::move(command));
}

void Monitor::on_readable() {
  std::array<char, 16 << 10> bytes{};
  const ssize_t length = ::recv(fd(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  if (length < 0 && errno == EAGAIN) return;
  if (length <= 0) throw Closed{};
  heard_at_ = Time::clock::now();
  received_.append(bytes.data(), length);
  for (size_t end = received_.find('\n'); end != std::string::npos; end = received_.find('\n')) {
    const auto message = nlohmann::json::parse(received_.substr(0, end));
    received_.erase(0, end + 1);
    on_message(message);
  }
}

void Monitor::on_message(const nlohmann::json& message) {
  if (message.contains("QMP")) {
    version_ = checked_version(message["QMP"].at("version").at("qemu"));
    return;
  }
  if (message.contains("event")) return on_event_(message["event"], message.value("data", nlohmann::json::object()));
  if (unanswered_.empty()) throw std::runtime_error("QEMU answered a command that was never given");
  const Command command = std::move(unanswered_.front());
  unanswered_.pop_front();
  if (message.contains("return")) return command.on_return ? command.on_return(message["return"]) : void();
  const std::string why = message.at("error").at("desc");
  if (!command.on_error) throw std::runtime_error("QEMU refused " + command.name + ": " + why);
  command.on_error(why);
}

}  // namespace baton::qemu
