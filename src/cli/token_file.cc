// One line, which is read and replaced under a lock.
#include "cli/token_file.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <random>

#include "base/descriptor.h"
#include "cli/error.h"

namespace baton::cli {
namespace {

constexpr std::string_view kHasToken = "baton-token ";
// A random number follows, so that a command notices if another has written this meanwhile.
constexpr std::string_view kHasNone = "baton-no-token ";
constexpr size_t kLongestLine = 256;

class LockedFile {
 public:
  explicit LockedFile(const std::filesystem::path& path)
      : path_(path), file_(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666)) {
    struct stat status {};
    check(file_.get() >= 0 && ::flock(file_.get(), LOCK_EX) == 0 && ::fstat(file_.get(), &status) == 0);
    if (!S_ISREG(status.st_mode)) refuse();
  }

  std::string read() const {
    std::string text(kLongestLine + 1, '\0');
    const ssize_t size = ::pread(file_.get(), text.data(), text.size(), 0);
    check(size >= 0);
    text.resize(size);
    if (text.empty()) return text;
    const bool is_line = text.size() <= kLongestLine && text.ends_with('\n');
    text.pop_back();
    const bool is_ours = text.starts_with(kHasToken) || text.starts_with(kHasNone);
    if (!is_line || !is_ours || !std::ranges::all_of(text, absl::ascii_isprint)) refuse();
    return text;
  }

  // It is emptied first, so a failure never leaves an old token.
  void write(const std::string& text) const {
    const std::string line = text + '\n';
    check(::ftruncate(file_.get(), 0) == 0 && ::pwrite(file_.get(), line.data(), line.size(), 0) == std::ssize(line));
  }

 private:
  void check(bool succeeded) const {
    if (succeeded) return;
    throw Error(Exit::kBadInput, fmt::format("cannot use the token file {}: {}", path_.string(), std::strerror(errno)));
  }
  [[noreturn]] void refuse() const {
    throw Error(Exit::kBadInput,
                fmt::format("{} is not a token file; give --token-file a new name, or an empty file", path_.string()));
  }

  const std::filesystem::path& path_;
  Descriptor file_;
};

std::string line_without_token() {
  std::random_device random;
  return fmt::format("{}{:08x}{:08x}", kHasNone, random(), random());
}

}  // namespace

std::optional<std::string> TokenFile::Content::token() const {
  if (!text.starts_with(kHasToken)) return std::nullopt;
  return text.substr(kHasToken.size());
}

TokenFile::Content TokenFile::read() const {
  const LockedFile file(path_);
  // So a full disk shows before any change is sent.
  if (file.read().empty()) file.write(line_without_token());
  return {file.read()};
}

void TokenFile::update(const Content& before, const std::optional<std::string>& token) const {
  const LockedFile file(path_);
  file.write(token && file.read() == before.text ? std::string(kHasToken) + *token : line_without_token());
}

}  // namespace baton::cli
