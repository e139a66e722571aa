// Takes and lists open file description locks, which are not tied to a process id and so cross pid namespaces.
#include "hypervisor/client/process_locks.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <set>
#include <sstream>

#include "base/system_error.h"
#include "hypervisor/process_scope.h"

namespace baton::hypervisor {
namespace {

// With a lock id of 32 bits above it, every offset is positive. Two VMs share a byte once in a billion pairs.
constexpr off_t kBytesForEachHost = off_t{1} << 30;

constexpr off_t kNoVmsByte = -1;

// Far more than a host has processes. Each takes longer to list than the last, and any account can add to them.
constexpr size_t kMostLocksListed = 20'000;

// The kernel gives out its list a page at a time, and skips a line if an earlier one has gone meanwhile.
constexpr int kReadingsOfAllLocks = 3;

// A length of 0 reaches to the end of the file.
struct Range {
  off_t start = 0;
  off_t length = 0;
};

off_t agent_byte(uint32_t lock_id) {
  return lock_id * kBytesForEachHost;
}

off_t vm_byte(uint32_t lock_id, const VmName& vm) {
  const uint64_t hash = XXH3_64bits(vm.value.data(), vm.value.size());
  return agent_byte(lock_id) + 1 + static_cast<off_t>(hash % (kBytesForEachHost - 1));
}

bool set_lock(const Descriptor& file, short type, Range range) {
  struct flock lock = {.l_type = type, .l_whence = SEEK_SET, .l_start = range.start, .l_len = range.length};
  return ::fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

void lock_byte(const Descriptor& file, off_t byte) {
  if (!set_lock(file, F_RDLCK, {byte, 1})) throw_system_error("cannot take the lock that shows a process to be alive");
}

// The kernel names one lock at a time, in no order, and never one that `file` itself holds.
void add_locked_bytes(const Descriptor& file, Range whole, std::set<off_t>& bytes) {
  for (std::vector<Range> ranges{whole}; !ranges.empty() && bytes.size() < kMostLocksListed;) {
    const Range range = ranges.back();
    ranges.pop_back();
    struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = range.start, .l_len = range.length};
    if (::fcntl(file.get(), F_OFD_GETLK, &lock) != 0) throw_system_error("cannot list the locks of this host");
    if (lock.l_type == F_UNLCK) continue;
    // A longer one is not Baton's, and could hide any number that are. It must not pass for a VM's by where it starts.
    bytes.insert(lock.l_len == 1 ? lock.l_start : kNoVmsByte);
    if (lock.l_len != 1) continue;
    const off_t after = range.start + range.length - lock.l_start - 1;
    if (lock.l_start > range.start) ranges.push_back({range.start, lock.l_start - range.start});
    if (after > 0) ranges.push_back({lock.l_start + 1, after});
  }
}

Descriptor open_to_lock(const std::filesystem::path& path) {
  return Descriptor{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
}

// The process has ended, or has closed that descriptor. No other error says anything about its locks.
bool is_gone(int error) {
  return error == ENOENT || error == ESRCH;
}

// What follows `label` on each line of a file of /proc that begins with it. Nothing if the file cannot be read.
std::optional<std::vector<std::string>> lines_after(const std::filesystem::path& path, std::string_view label) {
  const Descriptor file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  std::string text;
  std::array<char, 4096> buffer{};
  ssize_t count = -1;
  while (file && (count = ::read(file.get(), buffer.data(), buffer.size())) > 0) {
    text.append(buffer.data(), static_cast<size_t>(count));
  }
  if (count < 0 && !is_gone(errno)) return std::nullopt;
  std::vector<std::string> lines;
  std::istringstream stream{text};
  for (std::string line; std::getline(stream, line);) {
    if (line.starts_with(label)) lines.push_back(line.substr(label.size()));
  }
  return lines;
}

// By its real user, which a program that is set-user-ID does not change.
bool may_be_of(const std::set<uint32_t>& wanted, const std::filesystem::path& process) {
  const auto users = lines_after(process / "status", "Uid:");
  uid_t real = 0;
  return !users || (!users->empty() && (!(std::istringstream{users->front()} >> real) || wanted.contains(real)));
}

bool may_hold_lock_on(const std::filesystem::path& process, const std::function<bool(off_t)>& is_wanted) {
  std::error_code error;
  const std::filesystem::directory_iterator end;
  for (std::filesystem::directory_iterator each{process / "fdinfo", error}; each != end; each.increment(error)) {
    const auto locks = lines_after(each->path(), "lock:");
    if (!locks) error = {errno, std::generic_category()};
    if (!locks) break;
    // The line ends with the lock's last byte.
    for (const std::string& lock : *locks) {
      if (off_t byte = 0; std::istringstream{lock.substr(lock.rfind(' ') + 1)} >> byte && is_wanted(byte)) return true;
    }
  }
  if (error != std::errc::permission_denied) return error && !is_gone(error.value());
  // Some are closed even to root, as init may be. Only their names can rule those out.
  const auto name = lines_after(process / "comm", "baton");
  return !name || !name->empty();
}

// With `hidepid`, it leaves out even one's own user's, if they have another group or more capabilities.
bool proc_lists_every_process() {
  const auto mounts = lines_after("/proc/self/mounts", "");
  return mounts && std::ranges::none_of(*mounts, [](const std::string& mount) {
           return mount.find(" /proc proc ") != std::string::npos && mount.find("hidepid=") != std::string::npos;
         });
}

struct ListedLocks {
  std::set<off_t> bytes;
  std::set<std::string> agents_files;
};

// None if /proc/locks cannot be read.
ListedLocks list_locks(uint32_t lock_id) {
  ListedLocks listed;
  for (int reading = 0; reading < kReadingsOfAllLocks; ++reading) {
    const auto lines = lines_after("/proc/locks", "");
    if (!lines) return {};
    for (const std::string& line : *lines) {
      // 7: OFDLCK ADVISORY READ -1 MAJOR:MINOR:INODE FIRST LAST
      std::istringstream words{line};
      std::string skipped;
      std::string kind;
      std::string file;
      off_t first = 0;
      off_t last = 0;
      if (!(words >> skipped >> kind >> skipped >> skipped >> skipped >> file >> first >> last)) continue;
      if (kind != "OFDLCK" || first != last || last / kBytesForEachHost != lock_id) continue;
      listed.bytes.insert(last);
      if (last == agent_byte(lock_id)) listed.agents_files.insert(file);
    }
  }
  return listed;
}

}  // namespace

ProcessLocks::ProcessLocks(const std::filesystem::path& run_dir) {
  for (const std::filesystem::path& path : {{"/proc/self/ns/user"}, {"/proc/self/ns/time"}, run_dir}) {
    // A kernel may be built without either namespace.
    Descriptor file = open_to_lock(path);
    if (file && set_lock(file, F_UNLCK, {})) files_.push_back(std::move(file));
  }
  if (files_.empty()) throw_system_error("cannot lock " + run_dir.string() + "; put --run-dir on a local filesystem");
}

std::vector<std::string> ProcessLocks::file_ids() const {
  std::vector<std::string> ids;
  for (const Descriptor& file : files_) {
    struct stat status = {};
    if (::fstat(file.get(), &status) != 0) throw_system_error("cannot identify a lock's file");
    ids.push_back(std::to_string(status.st_dev) + ':' + std::to_string(status.st_ino));
  }
  return ids;
}

void ProcessLocks::lock_as_agent(uint32_t lock_id) {
  unlock();
  lock_id_ = lock_id;
  for (const Descriptor& file : files_) lock_byte(file, agent_byte(lock_id));
  locked_ = true;
}

void ProcessLocks::unlock() {
  locked_ = listed_ = false;
  for (const Descriptor& file : files_) set_lock(file, F_UNLCK, {});
}

std::vector<Descriptor> ProcessLocks::lock_for(const VmName& vm) const {
  std::vector<Descriptor> locks;
  for (const Descriptor& file : files_) {
    // By descriptor, since the path may have come to mean another file.
    const Descriptor& lock = locks.emplace_back(open_to_lock("/proc/self/fd/" + std::to_string(file.get())));
    if (!lock) throw_system_error("cannot open a lock for VM " + vm.value);
    lock_byte(lock, vm_byte(lock_id_, vm));
  }
  return locks;
}

size_t ProcessLocks::count_others(uint32_t lock_id, const std::vector<VmName>& known) const {
  std::set<off_t> bytes;
  for (const Descriptor& file : files_) add_locked_bytes(file, {agent_byte(lock_id), kBytesForEachHost}, bytes);
  for (const VmName& vm : known) bytes.erase(vm_byte(lock_id, vm));
  return bytes.size();
}

size_t ProcessLocks::count_others_anywhere(uint32_t lock_id, const std::vector<VmName>& known) {
  if (const size_t others = count_others(lock_id, known); others > 0) return others;
  auto [bytes, agents_files] = list_locks(lock_id);
  listed_ = locked_ && lock_id_ == lock_id && !agents_files.empty();
  // By their number, since some filesystems name a file otherwise there than to fstat.
  if (listed_ && agents_files.size() <= files_.size()) bytes.erase(agent_byte(lock_id));
  for (const VmName& vm : known) bytes.erase(vm_byte(lock_id, vm));
  return bytes.size();
}

std::string ProcessLocks::scope() {
  std::error_code unknown;
  const std::string processes = std::filesystem::read_symlink("/proc/self/ns/pid", unknown);
  const std::string users = std::filesystem::read_symlink("/proc/self/ns/user", unknown);
  if (processes.empty() || !proc_lists_every_process()) return "";
  return std::to_string(::getuid()) + ' ' + processes + ' ' + users;
}

size_t ProcessLocks::count_others_in_scope(uint32_t lock_id, const std::vector<VmName>& known,
                                           const std::string& wider) const {
  const size_t others = count_others(lock_id, known);
  if (others == 0) return 0;
  std::set<uint32_t> users = users_in_scope(wider);
  users.insert(::getuid());
  std::set<off_t> known_bytes;
  for (const VmName& vm : known) known_bytes.insert(vm_byte(lock_id, vm));
  const auto is_anothers = [&](off_t byte) {
    return byte / kBytesForEachHost == lock_id && !known_bytes.contains(byte);
  };
  std::error_code error;
  const std::filesystem::path self = std::filesystem::read_symlink("/proc/self", error);
  if (error) return others;
  const std::filesystem::directory_iterator end;
  for (std::filesystem::directory_iterator each{"/proc", error}; each != end; each.increment(error)) {
    const std::string name = each->path().filename();
    if (name == self || name.find_first_not_of("0123456789") != std::string::npos) continue;
    if (may_be_of(users, each->path()) && may_hold_lock_on(each->path(), is_anothers)) return others;
  }
  return error ? others : 0;
}

bool ProcessLocks::is_in_scope(pid_t process, const VmName& vm) const {
  const std::filesystem::path folder = "/proc/" + std::to_string(process);
  const auto users = lines_after(folder / "status", "Uid:");
  if (!users || users->empty() || !users->front().starts_with('\t' + std::to_string(::getuid()) + '\t')) return false;
  // This /proc may be that of an outer namespace, and a later agent's own would not list the process.
  std::error_code error;
  const std::filesystem::path its_namespace = std::filesystem::read_symlink(folder / "ns/pid", error);
  if (error || its_namespace != std::filesystem::read_symlink("/proc/self/ns/pid", error)) return false;
  // Of the files that are locked, only this one is sure to be that agent's too.
  const std::filesystem::path shared = std::filesystem::read_symlink("/proc/self/ns/user", error);
  if (error) return false;
  const std::string last_byte = ' ' + std::to_string(vm_byte(lock_id_, vm));
  const std::filesystem::directory_iterator end;
  for (std::filesystem::directory_iterator each{folder / "fd", error}; each != end; each.increment(error)) {
    if (std::filesystem::read_symlink(each->path(), error) != shared) continue;
    const auto locks = lines_after(folder / "fdinfo" / each->path().filename(), "lock:");
    if (locks && !locks->empty() && locks->front().ends_with(last_byte)) return true;
  }
  return false;
}

}  // namespace baton::hypervisor
