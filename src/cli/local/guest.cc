// One request and one answer on a guest socket.
#include "cli/local/guest.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstring>

#include "base/descriptor.h"
#include "cli/error.h"

namespace baton::cli {

Descriptor dial(const std::filesystem::path& vm_dir, const char* name) {
  // Through a descriptor, because a socket's address holds only 107 characters of path.
  const Descriptor dir(::open(vm_dir.c_str(), O_PATH | O_CLOEXEC));
  Descriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path, "/proc/self/fd/{}/{}", dir.get(), name);
  if (!dir || ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    const int error = errno;
    throw Error(error == EACCES ? Exit::kNotAllowed : Exit::kRefused,
                fmt::format("cannot reach a guest in {}: {}. Run this on the VM's host, as the agent's user",
                            vm_dir.string(), std::strerror(error)));
  }
  return socket;
}

std::string ask_guest(const std::filesystem::path& vm_dir, const std::string& request, Duration patience) {
  constexpr size_t kLongestAnswer = 4096;
  const Descriptor socket = dial(vm_dir, "guest.sock");
  const timeval timeout = absl::ToTimeval(absl::FromChrono(patience));
  ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  const std::string line = request + "\n";
  ::send(socket.get(), line.data(), line.size(), MSG_NOSIGNAL);

  std::string answer;
  for (char c = 0; c != '\n'; answer += c) {
    if (answer.size() == kLongestAnswer || ::recv(socket.get(), &c, 1, 0) != 1) {
      throw Error(Exit::kUnreachable, fmt::format("the guest did not answer '{}', so its outcome is unknown", request));
    }
  }
  answer.pop_back();
  if (answer.starts_with("ok")) return std::string(absl::StripAsciiWhitespace(answer.substr(2)));
  throw Error(answer == "error not-running" ? Exit::kRefused : Exit::kBadInput,
              fmt::format("the guest answered '{}' with '{}'", request, answer));
}

}  // namespace baton::cli
