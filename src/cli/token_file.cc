// One line, which is read and replaced under a lock. A token that no longer covers every command is kept beside the
// mark that says so: a read must then be strict, but still learns of a restore.
#include "cli/token_file.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <mutex>
#include <random>

#include "base/descriptor.h"
#include "cli/error.h"
#include "cli/lost_tokens.h"

namespace baton::cli {
namespace {

constexpr std::string_view kHasToken = "baton-token ";
// A random number follows, so that a command notices if another has written this meanwhile. After it may come a space
// and an earlier token.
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

std::string line_without_token(const std::string& earlier = "") {
  std::random_device random;
  return fmt::format("{}{:08x}{:08x}{}{}", kHasNone, random(), random(), earlier.empty() ? "" : " ", earlier);
}

// Empty if the line has none.
std::string any_token_in(const std::string& line) {
  if (line.starts_with(kHasToken)) return line.substr(kHasToken.size());
  const size_t space = line.find(' ', kHasNone.size());
  return space == std::string::npos ? "" : line.substr(space + 1);
}

struct Loss {
  TokenFile file;
  std::string message;
};

// Of the whole process, which has a client for each cell and thread.
struct Losses {
  std::mutex mutex;
  std::map<std::string, Loss> by_token;
};

Losses& losses() {
  static Losses all;
  return all;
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
  const std::string line = file.read();
  if (token && line == before.text) {
    // The empty token stands for nothing.
    return file.write(token->empty() ? line_without_token() : std::string(kHasToken) + *token);
  }
  const std::string earlier = any_token_in(line);
  file.write(line_without_token(earlier.empty() ? token.value_or("") : earlier));
}

std::optional<std::string> token_to_quote(const TokenFile::Content& content) {
  std::string token = any_token_in(content.text);
  const std::lock_guard lock(losses().mutex);
  // A command that carries on, such as a rollout's worker, would otherwise have every read refused.
  if (token.empty() || losses().by_token.contains(token)) return std::nullopt;
  return token;
}

bool has_lost_token(const TokenFile::Content& content) {
  const std::lock_guard lock(losses().mutex);
  return losses().by_token.contains(any_token_in(content.text));
}

void note_lost_token(const TokenFile& file, const TokenFile::Content& content, const std::string& message) {
  const std::lock_guard lock(losses().mutex);
  losses().by_token.emplace(any_token_in(content.text), Loss{file, message});
}

void forget_lost_token_told_in(std::string_view error) {
  const std::lock_guard lock(losses().mutex);
  for (const auto& [token, loss] : losses().by_token) {
    if (error.find(loss.message) == std::string_view::npos) continue;
    if (const TokenFile::Content now = loss.file.read(); any_token_in(now.text) == token) loss.file.update(now, "");
    // Another cell's loss has the same words, and is told by the next command.
    return;
  }
}

}  // namespace baton::cli
