// Takes and lists open file description locks, which are not tied to a process id and so cross pid namespaces.
#include "hypervisor/process_locks.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <set>

#include "base/system_error.h"

namespace baton::hypervisor {
namespace {

// With a lock id of 32 bits above it, every offset is positive. Two VMs share a byte once in a billion pairs.
constexpr off_t kBytesForEachHost = off_t{1} << 30;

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
  for (std::vector<Range> ranges{whole}; !ranges.empty();) {
    const Range range = ranges.back();
    ranges.pop_back();
    struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = range.start, .l_len = range.length};
    if (::fcntl(file.get(), F_OFD_GETLK, &lock) != 0) throw_system_error("cannot list the locks of this host");
    if (lock.l_type == F_UNLCK) continue;
    bytes.insert(lock.l_start);
    if (lock.l_len != 1) continue;  // It is not Baton's, and could hide any number that are.
    const off_t after = range.start + range.length - lock.l_start - 1;
    if (lock.l_start > range.start) ranges.push_back({range.start, lock.l_start - range.start});
    if (after > 0) ranges.push_back({lock.l_start + 1, after});
  }
}

Descriptor open_to_lock(const std::filesystem::path& path) {
  return Descriptor{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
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
}

void ProcessLocks::unlock() {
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

}  // namespace baton::hypervisor
