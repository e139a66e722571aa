// Starts a baton-disk, and passes calls to it.
#include "hypervisor/disk/disk.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <csignal>
#include <sstream>
#include <thread>

#include "base/system_error.h"
#include "hypervisor/ipc/spawn.h"

namespace baton::hypervisor {
namespace {

namespace fs = std::filesystem;

// It has a byte to lock for each of the other files. No VM's name starts with a dot.
constexpr const char* kLockFile = ".locks";
constexpr Bytes kLargestSmallFile = 1_MiB;

std::atomic<size_t> processes_left_behind = 0;

// The same in every version. It is below the bytes of process_locks.h, and two files that share one only take turns.
uint64_t byte_for(const fs::path& file) {
  constexpr uint64_t kPrime = 1'000'000'007;
  uint64_t byte = 0;
  for (const unsigned char letter : file.filename().string()) byte = (byte * 257 + letter) % kPrime;
  return byte;
}

std::string locks_of(fs::path file) {
  return file.replace_filename(kLockFile);
}

fs::path program() {
  return fs::read_symlink("/proc/self/exe").replace_filename("baton-disk");
}

}  // namespace

void Disk::set_limit(Duration limit) {
  limit_ = limit;
  const timeval time{.tv_sec = limit / 1s, .tv_usec = limit % 1s / 1us};
  if (socket_) ::setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &time, sizeof time);
}

size_t Disk::left_behind() {
  return processes_left_behind;
}

bool Disk::with_lock(const fs::path& file, const std::function<bool()>& job, bool is_long) {
  if (!call_afresh({DiskCall::kLock, byte_for(file), is_long}, locks_of(file))) return false;
  const bool done = job();
  const int error = errno;
  call({DiskCall::kRelease});
  errno = error;
  return done;
}

bool Disk::open(const fs::path& path, int flags) {
  return call({.kind = DiskCall::kOpen, .number = static_cast<uint64_t>(flags)}, path.native());
}

std::string Disk::read(uint64_t offset, size_t size) {
  return call({DiskCall::kRead, offset, size}) ? std::move(result_) : "";
}

bool Disk::replace(const fs::path& file, std::string_view bytes, Replacement how) {
  return call_afresh({DiskCall::kReplace, byte_for(file), static_cast<uint64_t>(how)},
                     (locks_of(file) + '\0' + file.native() + '\0').append(bytes));
}

bool Disk::overwrite(const fs::path& path, std::string_view bytes) {
  return open(path, O_WRONLY | O_CREAT) && write(0, bytes) && call({DiskCall::kTruncate, bytes.size()});
}

bool Disk::rename(const fs::path& from, const fs::path& to) {
  return call({DiskCall::kRename}, from.native() + '\0' + to.native());
}

std::string Disk::read_small_file(const fs::path& path) {
  std::string bytes = open(path, O_RDONLY) ? read(0, kLargestSmallFile.count()) : "";
  throw_if_lost();
  return bytes;
}

std::vector<fs::path> Disk::list_files(const fs::path& folder) {
  call({DiskCall::kList}, folder.native());
  throw_if_lost();
  std::vector<fs::path> files;
  std::istringstream names(result_);
  for (std::string name; std::getline(names, name, '\0');) files.push_back(folder / name);
  return files;
}

std::optional<std::string> Disk::use_storage(DiskCall storage_call, std::string_view given) {
  return call_afresh(storage_call, given) ? std::optional{std::move(result_)} : std::nullopt;
}

// A process that died while it was idle is noticed only now.
bool Disk::call_afresh(DiskCall first_call, std::string_view given) {
  const auto once = [&] {
    lost_ = 0;
    return call(first_call, given);
  };
  return once() || (lost_ != 0 && once());
}

bool Disk::call(DiskCall call, std::string_view given) {
  call.size = given.size();
  DiskAnswer answer;
  const auto exchange = [&] {
    const int socket = socket_.get();
    if (!send_with_head(socket, call, given)) return false;
    if (!receive_all(socket, &answer, sizeof answer)) return false;
    result_.resize(answer.size);
    return receive_all(socket, result_.data(), result_.size());
  };
  if (lost_ == 0 && !((socket_ || start()) && exchange())) {
    lost_ = errno;
    lose();
  }
  errno = lost_ != 0 ? lost_ : static_cast<int>(answer.error);
  return errno == 0;
}

bool Disk::start() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return false;
  socket_ = Descriptor{ends[0]};
  const Descriptor theirs{ends[1]};
  set_limit(limit_);
  try {
    process_ = spawn({.path = program(), .descriptors = {theirs.get()}});
  } catch (const std::system_error& error) {
    errno = error.code().value();
  }
  return process_ != 0;
}

void Disk::lose() {
  socket_ = {};
  if (process_ == 0) return;
  ::kill(process_, SIGKILL);
  try {
    std::thread([process = std::exchange(process_, 0)] {
      ++processes_left_behind;
      ::waitpid(process, nullptr, 0);
      --processes_left_behind;
    }).detach();
  } catch (const std::system_error&) {
    // The machine is out of threads, so it stays a zombie.
  }
}

void Disk::throw_if_lost() const {
  if (lost_ != 0) throw_system_error("cannot run " + program().string(), lost_);
}

}  // namespace baton::hypervisor
