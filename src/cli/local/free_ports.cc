// Claims are only a courtesy between clusters, so a failure to record one stops nothing.
#include "cli/local/free_ports.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include "cli/error.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;

fs::path claims_dir() {
  return fmt::format("/tmp/baton-ports-{}", ::geteuid());
}

}  // namespace

FreePorts::FreePorts(fs::path cluster_dir) : cluster_dir_(std::move(cluster_dir)) {
  std::error_code ignored;
  fs::create_directory(claims_dir(), ignored);
  release_all_of(cluster_dir_);  // Those of an earlier cluster in the same place.
}

uint16_t FreePorts::next(int count) {
  constexpr int kTries = 1000;
  for (int tries = 0; tries < kTries; ++tries) {
    const uint16_t first = std::uniform_int_distribution<uint16_t>(10'000, 32'000)(random_);
    int held = 0;
    while (held < count && claim(first + held) && hold(first + held)) ++held;
    if (held == count) return first;
  }
  throw Error(Exit::kFailed, "found no free port on 127.0.0.1; is the loopback interface up?");
}

std::string FreePorts::address() {
  return fmt::format("127.0.0.1:{}", next());
}

void FreePorts::release_all_of(const fs::path& cluster_dir) {
  std::error_code ignored;
  for (const fs::directory_entry& link : fs::directory_iterator(claims_dir(), ignored)) {
    if (fs::read_symlink(link, ignored) == cluster_dir) fs::remove(link, ignored);
  }
}

bool FreePorts::hold(uint16_t port) {
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return false;
  held_.push_back(std::move(socket));
  return true;
}

bool FreePorts::claim(uint16_t port) const {
  const fs::path link = claims_dir() / std::to_string(port);
  std::error_code error;
  if (fs::is_symlink(link, error) && !fs::exists(link, error)) fs::remove(link, error);
  fs::create_directory_symlink(cluster_dir_, link, error);
  return error != std::errc::file_exists;
}

}  // namespace baton::cli
