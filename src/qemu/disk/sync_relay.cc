// The calls are seccomp notifications. Each is made on QEMU's own open file, to which the storage reports its errors.
#include "qemu/disk/sync_relay.h"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <linux/seccomp.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <cstring>
#include <mutex>
#include <thread>

#include "base/log.h"
#include "base/system_error.h"

namespace baton::qemu {
namespace {

// From Linux 6.6: QEMU's thread and the one that serves it hand a core to each other, and wake no idle one.
constexpr unsigned long kSetListenersFlags = SECCOMP_IOW(4, uint64_t);
constexpr uint64_t kWakeOnThisCore = 1;
// QEMU's monitor, which a release waits for, may itself be waiting for the sync. The guest may then hear twice.
constexpr Duration kLongestHold = 1s;

}  // namespace

struct SyncRelay::File {
  Descriptor descriptor;
  FileId id;
  // QEMU's number for it, at its latest call.
  int theirs = -1;
  // Of inotify. Without one, it always counts as written.
  int watch = -1;
  // Since the start of the last sync that succeeded.
  bool is_written = true;
  bool is_syncing = false;
  uint64_t syncs_with_writes = 0;
  std::vector<uint64_t> waiting;
  // While this is not 0, the rule applies.
  uint64_t loss = 0;
  bool is_held = false;
};

struct SyncRelay::Shared {
  using Lock = std::unique_lock<std::mutex>;

  void serve();
  void on_call(const seccomp_notif& call);
  std::shared_ptr<File> file_of(const seccomp_notif& call, Lock& lock);
  bool sync(File& file, Lock& lock);
  void note_writes();
  void answer(uint64_t id, int error) const;

  Descriptor qemu;
  Descriptor listener;
  const Descriptor bell{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::atomic<uint64_t> calls = 0;
  std::shared_ptr<SharedPage> page;

  // Guards the rest, and the files. Nobody waits for the storage with it.
  std::mutex mutex;
  std::condition_variable released;
  uint64_t losses = 0;
  Descriptor writes;
  std::vector<std::shared_ptr<File>> files;
  std::vector<pid_t> threads;
};

void SyncRelay::Shared::serve() {
  {
    const Lock lock(mutex);
    threads.push_back(::gettid());
  }
  for (;;) {
    if (seccomp_notif call{}; ::ioctl(listener.get(), SECCOMP_IOCTL_NOTIF_RECV, &call) == 0) {
      on_call(call);
    } else if (pollfd state{.fd = listener.get()}; ::poll(&state, 1, 0) > 0 && (state.revents & POLLHUP) != 0) {
      return;
    }
  }
}

// One sync serves all the calls that came before it began.
void SyncRelay::Shared::on_call(const seccomp_notif& call) {
  ++calls;
  Lock lock(mutex);
  const std::shared_ptr<File> file = file_of(call, lock);
  if (!file) return answer(call.id, EIO);
  file->theirs = static_cast<int>(call.data.args[0]);
  file->waiting.push_back(call.id);
  if (std::exchange(file->is_syncing, true)) return;
  while (!file->waiting.empty()) {
    const std::vector<uint64_t> served = std::exchange(file->waiting, {});
    if (file->loss == 0 && sync(*file, lock)) {
      file->is_syncing = !file->waiting.empty();
      const bool is_done = !file->is_syncing;
      lock.unlock();
      for (const uint64_t id : served) answer(id, 0);
      if (is_done) return;
      lock.lock();
      continue;
    }
    // Never ENOSPC, for which QEMU would try the sync again later, and succeed though the writes are gone.
    for (const uint64_t id : served) answer(id, EIO);
    ::eventfd_write(bell.get(), 1);
  }
  file->is_syncing = false;
}

// Null if QEMU has no such descriptor. A copy is kept, since to close one is a request of the storage too.
std::shared_ptr<SyncRelay::File> SyncRelay::Shared::file_of(const seccomp_notif& call, Lock& lock) {
  const int theirs = static_cast<int>(call.data.args[0]);
  const auto is_it = [&, self = ::getpid()](const std::shared_ptr<File>& file) {
    return ::syscall(SYS_kcmp, self, call.pid, KCMP_FILE, file->descriptor.get(), theirs) == 0;
  };
  if (const auto known = std::ranges::find_if(files, is_it); known != files.end()) return *known;
  auto file = std::make_shared<File>();
  file->descriptor = Descriptor{static_cast<int>(::syscall(SYS_pidfd_getfd, qemu.get(), theirs, 0))};
  if (!file->descriptor) return nullptr;
  file->id = id_of(file->descriptor);
  files.push_back(file);
  if (!writes) writes = Descriptor{::inotify_init1(IN_CLOEXEC | IN_NONBLOCK)};
  const int events = writes.get();
  lock.unlock();
  const int watch =
      ::inotify_add_watch(events, ("/proc/self/fd/" + std::to_string(file->descriptor.get())).c_str(), IN_MODIFY);
  lock.lock();
  // Another thread may have synced it meanwhile.
  file->is_written = true;
  file->watch = watch;
  return file;
}

bool SyncRelay::Shared::sync(File& file, Lock& lock) {
  note_writes();
  const bool was_written = std::exchange(file.is_written, file.watch < 0);
  if (was_written) ++file.syncs_with_writes;
  lock.unlock();
  const int error = ::fdatasync(file.descriptor.get()) == 0 ? 0 : errno;
  if (error != 0) log::warning("sync_failed", {{"detail", std::strerror(error)}});
  lock.lock();
  if (error == 0) return true;
  // The storage may have taken a write whose call has yet to return. inotify hears of each before it leaves this count.
  const bool may_be_writing = !page->is_kept || page->writes_in_flight(file.theirs) > 0;
  note_writes();
  file.is_written |= was_written || may_be_writing;
  if (!file.is_written) return false;
  file.loss = ++losses;
  file.is_held = true;
  ::eventfd_write(bell.get(), 1);
  released.wait_for(lock, kLongestHold, [&] { return !file.is_held; });
  return false;
}

void SyncRelay::Shared::note_writes() {
  // Events on a file have no name.
  alignas(inotify_event) std::array<std::byte, 64 * sizeof(inotify_event)> events{};
  for (ssize_t length = events.size(); length == std::ssize(events);) {
    length = ::read(writes.get(), events.data(), events.size());
    for (ssize_t at = 0; at < length; at += sizeof(inotify_event)) {
      const auto& event = reinterpret_cast<const inotify_event&>(events[at]);
      for (const std::shared_ptr<File>& file : files) {
        file->is_written |= event.wd == file->watch || (event.mask & IN_Q_OVERFLOW) != 0;
        if (event.wd == file->watch && (event.mask & IN_IGNORED) != 0) file->watch = -1;
      }
    }
  }
}

// If a signal has made QEMU give up waiting, it calls again.
void SyncRelay::Shared::answer(uint64_t id, int error) const {
  seccomp_notif_resp response{.id = id, .error = -error};
  ::ioctl(listener.get(), SECCOMP_IOCTL_NOTIF_SEND, &response);
}

SyncRelay::FileId SyncRelay::id_of(const Descriptor& file) {
  struct statx status {};
  ::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status);
  return {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
}

SyncRelay::SyncRelay(pid_t qemu, Descriptor calls, size_t files, std::shared_ptr<SharedPage> page)
    : shared_(std::make_shared<Shared>()), threads_to_start_(calls ? files + 1 : 0) {
  shared_->qemu = Descriptor{static_cast<int>(::syscall(SYS_pidfd_open, qemu, 0))};
  if (!shared_->qemu || !shared_->bell) throw_system_error("cannot follow QEMU's syncs");
  shared_->listener = std::move(calls);
  shared_->page = std::move(page);
  ::ioctl(shared_->listener.get(), kSetListenersFlags, kWakeOnThisCore);
}

// QEMU's locks on a file last until the copy here is closed too, and that may wait for the storage.
SyncRelay::~SyncRelay() {
  const Shared::Lock lock(shared_->mutex);
  if (shared_->files.empty()) return;
  try {
    std::thread([files = std::exchange(shared_->files, {})] {}).detach();
  } catch (const std::system_error&) {
    // This thread has closed them instead.
  }
}

void SyncRelay::start() {
  for (; threads_to_start_ > 0; --threads_to_start_) std::thread(&Shared::serve, shared_).detach();
}

std::vector<pid_t> SyncRelay::threads() const {
  const Shared::Lock lock(shared_->mutex);
  return shared_->threads;
}

void SyncRelay::watch(hypervisor::Poller& poller) const {
  poller.watch(shared_->bell.get());
}

bool SyncRelay::take_failures(const hypervisor::Poller& poller) {
  eventfd_t rings = 0;
  return poller.ready(shared_->bell.get()) && ::eventfd_read(shared_->bell.get(), &rings) == 0;
}

uint64_t SyncRelay::unheard_loss(const FileId& file) const {
  const Shared::Lock lock(shared_->mutex);
  uint64_t latest = 0;
  for (const std::shared_ptr<File>& each : shared_->files) latest = std::max(latest, each->id == file ? each->loss : 0);
  return latest;
}

void SyncRelay::release(const FileId& file, uint64_t loss) {
  const Shared::Lock lock(shared_->mutex);
  for (const std::shared_ptr<File>& each : shared_->files) each->is_held &= each->id != file || each->loss > loss;
  shared_->released.notify_all();
}

void SyncRelay::on_heard(const FileId& file, uint64_t loss) {
  const Shared::Lock lock(shared_->mutex);
  for (const std::shared_ptr<File>& each : shared_->files) {
    if (each->id == file && each->loss <= loss) each->loss = 0;
  }
}

bool SyncRelay::owes_error() const {
  const Shared::Lock lock(shared_->mutex);
  return std::ranges::any_of(shared_->files, [](const std::shared_ptr<File>& file) { return file->loss != 0; });
}

uint64_t SyncRelay::syncs_with_writes(const FileId& file) const {
  const Shared::Lock lock(shared_->mutex);
  uint64_t syncs = 0;
  for (const std::shared_ptr<File>& each : shared_->files) syncs += each->id == file ? each->syncs_with_writes : 0;
  return syncs;
}

uint64_t SyncRelay::calls() const {
  return shared_->calls;
}

}  // namespace baton::qemu
