// Copies bytes both ways, with the terminal in raw mode.
#include "cli/local/console.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <termios.h>

#include <array>

#include "base/units.h"
#include "cli/error.h"
#include "cli/local/guest.h"
#include "cli/output/screen.h"

namespace baton::cli {
namespace {

constexpr char kEscape = 0x1d;
constexpr Duration kTimeToAnswer = 1s;
constexpr int kLookAtSocketEveryMs = 10;

class RawMode {
 public:
  RawMode() : is_terminal_(::tcgetattr(STDIN_FILENO, &before_) == 0) {
    termios raw = before_;
    ::cfmakeraw(&raw);
    if (is_terminal_) ::tcsetattr(STDIN_FILENO, TCSANOW, &raw);
  }
  RawMode(const RawMode&) = delete;
  RawMode& operator=(const RawMode&) = delete;
  ~RawMode() {
    if (is_terminal_) ::tcsetattr(STDIN_FILENO, TCSANOW, &before_);
  }

 private:
  termios before_{};
  const bool is_terminal_;
};

bool has_unread_input(const Descriptor& console) {
  int bytes = 0;
  return ::ioctl(console.get(), SIOCOUTQ, &bytes) == 0 && bytes > 0;
}

}  // namespace

Descriptor dial_console(const std::filesystem::path& vm_dir) try {
  return dial(vm_dir, "console.sock");
} catch (const Error& error) {
  if (error.exit() == Exit::kNotAllowed) throw;
  return {};
}

ConsoleEnd attach_terminal(const Descriptor& console) {
  const bool is_terminal = ::isatty(STDIN_FILENO) != 0;
  if (is_terminal) std::fputs("Connected. Ctrl+] leaves the console.\n", stderr);
  const RawMode raw_mode;
  std::array<char, 4096> bytes{};
  std::string typed;
  bool input_has_ended = false;
  for (Time leave_at = kNever; Time::clock::now() < leave_at;) {
    const short wanted = typed.empty() ? POLLIN : POLLIN | POLLOUT;
    // Keys must get through even to a guest that takes none, since one may be the escape.
    const bool reads_input = !input_has_ended && (is_terminal || typed.empty());
    std::array<pollfd, 2> ends{{{console.get(), wanted, 0}, {reads_input ? STDIN_FILENO : -1, POLLIN, 0}}};
    ::poll(ends.data(), ends.size(), input_has_ended ? kLookAtSocketEveryMs : -1);
    if ((ends[0].revents & ~POLLOUT) != 0) {
      const ssize_t length = ::read(console.get(), bytes.data(), bytes.size());
      if (length <= 0) return ConsoleEnd::kByGuest;
      print(std::string(bytes.data(), length));
    }
    if (ends[1].revents != 0) {
      const ssize_t length = ::read(STDIN_FILENO, bytes.data(), bytes.size());
      input_has_ended = length <= 0;
      typed.append(bytes.data(), std::max<ssize_t>(length, 0));
      if (is_terminal && typed.find(kEscape) != std::string::npos) break;
    }
    // A terminal that has hung up has nobody to wait for it.
    if (input_has_ended && leave_at == kNever && (is_terminal || (typed.empty() && !has_unread_input(console))))
      leave_at = Time::clock::now() + kTimeToAnswer;
    if (typed.empty()) continue;
    typed.erase(0,
                std::max<ssize_t>(::send(console.get(), typed.data(), typed.size(), MSG_DONTWAIT | MSG_NOSIGNAL), 0));
  }
  if (is_terminal) std::fputs("\r\n", stderr);
  return ConsoleEnd::kByUser;
}

}  // namespace baton::cli
