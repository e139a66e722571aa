// The rules are made before the fork, and the child only adopts them.
#include "qemu/process/confinement.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/capability.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>

#include "base/system_error.h"

namespace baton::qemu {
namespace {

namespace fs = std::filesystem;

// Debian 12's headers end at Landlock's second version.
constexpr uint64_t kTruncate = 1 << 14;
constexpr uint64_t kScopeSocketsAndSignals = 3;
struct Ruleset {
  uint64_t files = 0;
  uint64_t network = 0;
  uint64_t scoped = 0;
};

constexpr uint64_t kRead = LANDLOCK_ACCESS_FS_READ_FILE;
constexpr uint64_t kWrite = kRead | LANDLOCK_ACCESS_FS_WRITE_FILE | kTruncate;
constexpr uint64_t kRun = kRead | LANDLOCK_ACCESS_FS_EXECUTE;
constexpr uint64_t kList = LANDLOCK_ACCESS_FS_READ_DIR;

// A socket could reach another guest's console, and a ring could make one.
constexpr std::array kCallsThatReachOut{
    SYS_socket, SYS_socketpair, SYS_connect,    SYS_io_uring_setup, SYS_keyctl, SYS_add_key,          SYS_request_key,
    SYS_ptrace, SYS_tkill,      SYS_pidfd_open, SYS_unshare,        SYS_setns,  SYS_pidfd_send_signal};
constexpr std::array kCallsThatChangeAttributes{
    SYS_chmod,     SYS_fchmod,    SYS_fchmodat,    SYS_chown,        SYS_fchown,       SYS_lchown,
    SYS_fchownat,  SYS_utime,     SYS_utimes,      SYS_futimesat,    SYS_utimensat,    SYS_setxattr,
    SYS_lsetxattr, SYS_fsetxattr, SYS_removexattr, SYS_lremovexattr, SYS_fremovexattr, SYS_truncate};
// Their first argument is a process.
constexpr std::array kCallsOnAProcess{SYS_kill, SYS_tgkill, SYS_rt_sigqueueinfo, SYS_rt_tgsigqueueinfo, SYS_prlimit64};
// Linux 6.1's last. Later ones are further ways to do the above, and a program must cope with their absence.
constexpr uint32_t kLastCall = SYS_set_mempolicy_home_node;
// Stands in the filter for the child's pid, until that is known.
constexpr uint32_t kOwnPid = 0x7ffffffe;

long landlock_version() {
  return ::syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION);
}

uint64_t governed_access() {
  const long version = landlock_version();
  if (version < 1) return 0;
  const uint64_t last = version == 1   ? LANDLOCK_ACCESS_FS_MAKE_SYM
                        : version == 2 ? LANDLOCK_ACCESS_FS_REFER
                                       : kTruncate;
  return 2 * last - 1;
}

std::vector<sock_filter> make_filter() {
  std::vector<sock_filter> filter;
  const auto load = [&](uint32_t offset) { filter.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset)); };
  const auto answer = [&](uint32_t action) { filter.push_back(BPF_STMT(BPF_RET | BPF_K, action)); };
  const auto skip = [&](uint16_t test, uint32_t value, uint8_t if_so, uint8_t if_not) {
    filter.push_back(BPF_JUMP(BPF_JMP | test | BPF_K, value, if_so, if_not));
  };
  const auto answer_if = [&](uint16_t test, uint32_t value, uint32_t action) {
    skip(test, value, 0, 1);
    answer(action);
  };
  load(offsetof(seccomp_data, arch));
  skip(BPF_JEQ, AUDIT_ARCH_X86_64, 1, 0);
  answer(SECCOMP_RET_ERRNO | ENOSYS);
  load(offsetof(seccomp_data, nr));
  answer_if(BPF_JGT, kLastCall, SECCOMP_RET_ERRNO | ENOSYS);
  for (const int call : kCallsThatReachOut) answer_if(BPF_JEQ, call, SECCOMP_RET_ERRNO | EPERM);
  for (const int call : kCallsThatChangeAttributes) answer_if(BPF_JEQ, call, SECCOMP_RET_ERRNO | EPERM);
  for (const int call : kCallsOnAProcess) {
    const size_t jump = filter.size();
    skip(BPF_JEQ, call, 0, 0);
    load(offsetof(seccomp_data, args));
    answer_if(BPF_JEQ, kOwnPid, SECCOMP_RET_ALLOW);
    // To kill, 0 means the whole process group.
    if (call == SYS_prlimit64) answer_if(BPF_JEQ, 0, SECCOMP_RET_ALLOW);
    answer(SECCOMP_RET_ERRNO | EPERM);
    filter[jump].jf = filter.size() - jump - 1;
  }
  // Landlock asks nothing of an open that neither reads nor writes, and before Linux 6.2 it lets a reader truncate.
  answer_if(BPF_JEQ, SYS_openat2, SECCOMP_RET_ERRNO | ENOSYS);
  for (const auto& [call, flags] : {std::pair{SYS_open, 1}, std::pair{SYS_openat, 2}}) {
    const size_t jump = filter.size();
    skip(BPF_JEQ, call, 0, 0);
    load(offsetof(seccomp_data, args) + flags * sizeof(uint64_t));
    filter.push_back(BPF_STMT(BPF_ALU | BPF_AND | BPF_K, O_ACCMODE | O_TRUNC));
    for (const int refused : {O_TRUNC, O_ACCMODE, O_ACCMODE | O_TRUNC})
      answer_if(BPF_JEQ, refused, SECCOMP_RET_ERRNO | EPERM);
    answer(SECCOMP_RET_ALLOW);
    filter[jump].jf = filter.size() - jump - 1;
  }
  answer(SECCOMP_RET_ALLOW);
  return filter;
}

// Those that an agent was given are for making taps. One that runs as root may have opened images of other users'.
bool drop_capabilities() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, 2> sets{};
  if (::syscall(SYS_capget, &header, sets.data()) != 0) return false;
  const uint32_t kept = sets[0].permitted & CAP_TO_MASK(CAP_DAC_OVERRIDE);
  sets = {{{.effective = kept, .permitted = kept}}};
  return ::syscall(SYS_capset, &header, sets.data()) == 0;
}

}  // namespace

bool can_confine_files() {
  return governed_access() != 0;
}

Confinement::Confinement(const fs::path& program, const std::vector<File>& files)
    : governed_(governed_access()), filter_(make_filter()) {
  if (governed_ == 0) return;
  const Ruleset ruleset{.files = governed_, .scoped = landlock_version() >= 6 ? kScopeSocketsAndSignals : 0};
  rules_ = Descriptor{static_cast<int>(::syscall(SYS_landlock_create_ruleset, &ruleset, sizeof ruleset, 0))};
  if (!rules_) throw_system_error("cannot confine QEMU");
  for (const File& file : files) allow(file.descriptor, file.is_written ? kWrite : kRead);
  allow_if_present(program, kRun);
  for (const fs::path& prefix : {fs::path("/"), fs::path("/usr"), fs::canonical(program).parent_path().parent_path()}) {
    for (const char* folder : {"bin", "lib", "lib64", "libexec"}) allow_if_present(prefix / folder, kRun | kList);
    for (const char* folder : {"share/qemu", "share/seabios"}) allow_if_present(prefix / folder, kRead | kList);
  }
  for (const char* path : {"/etc/ld.so.cache", "/usr/local/lib", "/dev/urandom", "/sys/devices/system/cpu",
                           "/sys/kernel/mm/transparent_hugepage"}) {
    allow_if_present(path, kRead);
  }
  for (const char* path : {"/dev/null", "/dev/kvm"}) allow_if_present(path, kWrite);
}

void Confinement::allow(int file, uint64_t access) const {
  const landlock_path_beneath_attr rule{.allowed_access = access & governed_, .parent_fd = file};
  if (::syscall(SYS_landlock_add_rule, rules_.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0) != 0) {
    throw_system_error("cannot confine QEMU");
  }
}

void Confinement::allow_if_present(const fs::path& path, uint64_t access) const {
  if (const Descriptor file{::open(path.c_str(), O_PATH | O_CLOEXEC)}) allow(file.get(), access);
}

bool Confinement::enter() {
  for (sock_filter& step : filter_) {
    if (step.k == kOwnPid) step.k = ::getpid();
  }
  const sock_fprog program{.len = static_cast<uint16_t>(filter_.size()), .filter = filter_.data()};
  return drop_capabilities() && ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         (!rules_ || ::syscall(SYS_landlock_restrict_self, rules_.get(), 0) == 0) &&
         ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

}  // namespace baton::qemu
