// Redraws a frame by moving the cursor back over the last one.
#include "cli/output/screen.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "base/system_error.h"

namespace baton::cli {
namespace {

// The cursor cannot return over a line that wrapped or scrolled away.
std::string clipped_to_terminal(const std::string& frame) {
  winsize size{};
  if (::ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0 || size.ws_row < 2) size = {.ws_row = 24, .ws_col = 80};
  std::string clipped;
  int rows_left = size.ws_row - 1;
  for (const absl::string_view line : absl::StrSplit(absl::StripSuffix(frame, "\n"), '\n')) {
    if (rows_left-- == 0) break;
    clipped += std::string(line.substr(0, size.ws_col - 1)) + "\n";
  }
  return clipped;
}

}  // namespace

bool output_is_terminal() {
  const char* terminal = std::getenv("TERM");
  return ::isatty(STDOUT_FILENO) == 1 && terminal != nullptr && std::string_view(terminal) != "dumb";
}

void print(const std::string& text) {
  fmt::print("{}", text);
  // A script must not take an empty file for an empty list.
  if (std::fflush(stdout) != 0) throw_system_error("cannot write to standard output");
}

void Screen::draw(const std::string& frame) {
  if (frame == showing_) return;
  const std::string visible = in_place_ ? clipped_to_terminal(frame) : frame;
  print(replacing() + visible);
  showing_ = frame;
  lines_ = std::ranges::count(visible, '\n');
}

void Screen::finish(const std::string& frame) {
  if (in_place_ || frame != showing_) print(replacing() + frame);
}

// What to print between the frame that is showing and the next.
std::string Screen::replacing() const {
  if (!in_place_) return lines_ > 1 ? "\n" : "";
  return lines_ == 0 ? "" : fmt::format("\x1b[{}F\x1b[J", lines_);
}

}  // namespace baton::cli
