// Launches or adopts a VM's process, talks to it, and notices when it and its devices are gone.
#include "hypervisor/client/vm_process.h"

#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/system_error.h"

namespace baton::hypervisor {
namespace {

namespace asio = boost::asio;
using Watch = asio::posix::stream_descriptor;

constexpr Duration kLongestRetryDelay = 50ms;
// Short beside a pause budget, since the VM may have been paused when its channel closed.
constexpr Duration kRedialAfter = 10ms;
// For the rest of a VM's process group, once the VM's own process has ended.
constexpr Duration kLongestWaitToReap = 1s;
// A process that is well says `found` within milliseconds.
constexpr Duration kIdentifyAfter = 1s;

Descriptor open_pidfd(pid_t pid) {
  return Descriptor{static_cast<int>(::syscall(SYS_pidfd_open, pid, 0))};
}

// A pid that was noted in another pid namespace may be anybody's here. False if /proc does not show that.
bool is_a_stranger(const Descriptor& pidfd, const RunFolder& folder) {
  // Another user's process is closed to inspection. Even if it is the VM, only its socket could end it.
  if (::syscall(SYS_pidfd_send_signal, pidfd.get(), 0, nullptr, 0) != 0 && errno == EPERM) return true;
  // This /proc may be that of an outer namespace, and know the process by yet another number.
  std::ifstream info("/proc/self/fdinfo/" + std::to_string(pidfd.get()));
  std::string word;
  while (info >> word && word != "Pid:") continue;
  if (!(info >> word)) return false;
  const std::string descriptors = "/proc/" + word + "/fd";
  struct stat held = {};
  if (::stat((descriptors + '/' + std::to_string(kLockFd)).c_str(), &held) == 0) return !folder.is_lock_file(held);
  return errno == ENOENT && ::access(descriptors.c_str(), R_OK) == 0;
}

// The lock is taken and the socket listens before the process exists, so a later agent never finds it half made.
pid_t start_in(const RunFolder& folder, Program program, const Descriptor& socket,
               const std::vector<Descriptor>& process_locks) {
  make_private_folder(folder.path());
  const Descriptor lock = folder.try_lock();
  if (!lock) throw_system_error("cannot lock " + folder.path().string() + "; is the VM already on this host?");
  // See unsupported_vms.h.
  std::ofstream(folder.path() / kIdentityFile).close();
  const Descriptor listener = folder.listen(kAgentSocket);
  program.descriptors = {socket.get(), lock.get(), listener.get()};
  for (const Descriptor& process_lock : process_locks) program.descriptors.push_back(process_lock.get());
  return spawn(program);
}

// Returns whether none of the group is left.
bool reap(pid_t group) {
  pid_t reaped = 0;
  do {
    reaped = ::waitpid(-group, nullptr, WNOHANG);
  } while (reaped > 0);
  return reaped < 0;
}

// For a baton-disk that waits for a hung disk. It holds nothing of the VM's.
bool reap_later(pid_t group) try {
  std::thread([group] {
    while (::waitpid(-group, nullptr, 0) > 0 || errno == EINTR) continue;
  }).detach();
  return true;
} catch (const std::system_error&) {
  return false;
}

bool has_child_in(pid_t group) {
  siginfo_t child = {};
  return ::waitid(P_PGID, static_cast<id_t>(group), &child, WEXITED | WNOHANG | WNOWAIT) == 0;
}

bool ends_sharing(const vm::Event& event, uint64_t shared_attempt) {
  if (event.has_found()) return event.found().arrived_by() >= shared_attempt;
  const bool over = event.has_running() || event.has_renounced() || event.resumed().attempt_over();
  return over && event.attempt() >= shared_attempt;
}

// Of a `start` or a `receive`.
vm::Standing copy_begun_by(const vm::Command& command) {
  vm::Standing copy;
  *copy.mutable_identity() = command.has_start() ? command.start().identity() : command.receive().identity();
  copy.set_epoch(command.has_start() ? command.start().epoch() : command.receive().epoch());
  copy.set_arrived_by(command.attempt());
  return copy;
}

bool is_urgent(const vm::Command& command) {
  return command.has_pause() || command.has_give_up() || command.has_run();
}

}  // namespace

// A completion handler that does nothing once this object is gone.
auto VmProcess::handler(void (VmProcess::*method)()) {
  return [weak = weak_from_this(), method](const boost::system::error_code& error = {}) {
    if (const auto self = weak.lock(); self && !error) (self.get()->*method)();
  };
}

// Runs a job on a worker, and then hands its result to a method on the agent's thread.
template <typename Job, typename Result>
void VmProcess::delegate(asio::thread_pool& worker, Job job, void (VmProcess::*then)(Result)) {
  asio::post(worker, [weak = weak_from_this(), agent = asio::make_work_guard(io_), job = std::move(job), then] {
    asio::post(agent.get_executor(), [weak, then, result = job()] {
      if (const auto self = weak.lock()) (self.get()->*then)(result);
    });
  });
}

VmProcess::VmProcess(asio::io_context& io, std::shared_ptr<Workers> workers, RunFolder folder, Callbacks callbacks)
    : io_(io),
      workers_(std::move(workers)),
      folder_(std::move(folder)),
      callbacks_(std::move(callbacks)),
      socket_(io),
      pidfd_(io),
      redial_(io),
      retry_(io),
      identify_(io) {}

VmProcess::~VmProcess() {
  if (socket_.is_open()) socket_.release();
}

void VmProcess::launch(Program program, std::function<std::vector<Descriptor>()> take_locks) {
  Descriptor theirs;
  try {
    auto ends = socket_pair();
    theirs = std::move(ends.second);
    connect(std::move(ends.first));
  } catch (const std::exception& error) {
    return refuse(error.what());
  }
  auto job = [folder = folder_, program = std::move(program), theirs = std::move(theirs),
              take_locks = std::move(take_locks)]() -> Launched {
    try {
      return {.pid = start_in(folder, program, theirs, take_locks())};
    } catch (const std::exception& error) {
      return {.error = error.what()};
    }
  };
  delegate(workers_->launcher, std::move(job), &VmProcess::on_launched);
}

void VmProcess::refuse(std::string why) {
  delegate(
      workers_->launcher, [why = std::move(why)] { return Launched{.error = why}; }, &VmProcess::on_launched);
}

void VmProcess::on_launched(Launched launched) {
  if (launched.pid == 0) {
    fail(launched.error);
    return on_process_exit();
  }
  child_group_ = launched.pid;
  Descriptor pidfd = open_pidfd(launched.pid);
  if (pidfd) return watch(std::move(pidfd));
  ::kill(launched.pid, SIGKILL);
  fail("cannot watch the VM's process; raise the agent's limit on descriptors");
  on_process_exit();
}

void VmProcess::adopt() {
  // Only the VM's process listens. So if it can still be dialled, the pid was still its own when it was opened.
  const std::optional<pid_t> pid = folder_.noted_pid();
  Descriptor pidfd = pid ? open_pidfd(*pid) : Descriptor{};
  out_of_sight_ = pid && (pidfd ? is_a_stranger(pidfd, folder_) : errno == ESRCH || errno == EINVAL || errno == ENOENT);
  Descriptor socket = pidfd || out_of_sight_ ? folder_.connect(kAgentSocket) : Descriptor{};
  // If not, it is either dying or has only just been started.
  adopting_ = !socket;
  if (adopting_) return clean_up();
  if (out_of_sight_) {
    attach(std::move(socket));
    if (killed_) kill();
    return;
  }
  // An agent that has replaced its own program is still the parent, and must reap the VM.
  child_group_ = pid;
  attach(std::move(socket));
  watch(std::move(pidfd));
}

void VmProcess::fail(const std::string& reason) {
  vm::Event event;
  event.set_failed(reason);
  callbacks_.on_event(event);
}

void VmProcess::connect(Descriptor socket) {
  channel_.emplace(std::move(socket));
  socket_.assign(channel_->fd());
  await_events();
}

void VmProcess::attach(Descriptor socket) {
  connect(std::move(socket));
  vm::Command command;
  command.mutable_attach();
  send(command);
  identify_.expires_after(kIdentifyAfter);
  identify_.async_wait(handler(&VmProcess::identify));
}

void VmProcess::identify() {
  std::ifstream file(folder_.path() / kIdentityFile);
  vm::Event event;
  if (event.mutable_identified()->ParseFromIstream(&file) && event.identified().has_identity())
    callbacks_.on_event(event);
}

void VmProcess::disconnect() {
  if (socket_.is_open()) socket_.release();
  channel_.reset();
  flush_due_ = false;
}

// Most often the channel closed because the process is ending, and its exit is seen first.
void VmProcess::redial_later() {
  redial_.expires_after(kRedialAfter);
  redial_.async_wait(handler(&VmProcess::redial));
}

void VmProcess::redial() {
  // Only its lock can show that it has ended.
  if (out_of_sight_) return adopt();
  if (exited_ || killed_) return;
  Descriptor socket = folder_.connect(kAgentSocket);
  socket ? attach(std::move(socket)) : redial_later();
}

void VmProcess::watch(Descriptor pidfd) {
  pidfd_.assign(pidfd.release());
  await_exit();
  if (killed_) kill();
}

void VmProcess::await_exit() {
  pidfd_.async_wait(Watch::wait_read, handler(&VmProcess::on_pidfd_ready));
}

// Asio may hand a new descriptor an event that was collected for one that has just been closed. So look.
void VmProcess::on_pidfd_ready() {
  pollfd exited{.fd = pidfd_.native_handle(), .events = POLLIN};
  ::poll(&exited, 1, 0) > 0 ? on_process_exit() : await_exit();
}

// Its devices die with it.
void VmProcess::kill() {
  killed_ = true;
  if (out_of_sight_ && channel_) {
    vm::Command command;
    command.mutable_die();
    channel_->queue(command);
    flush();
  }
  if (pidfd_.is_open()) ::syscall(SYS_pidfd_send_signal, pidfd_.native_handle(), SIGKILL, nullptr, 0);
}

// Commands wait for the end of the agent's present turn, so that the process wakes once for all of them.
void VmProcess::send(const vm::Command& command) {
  if (!channel_ || (killed_ && !command.has_attach())) return;
  if (command.has_start() || command.has_receive()) {
    asio::post(workers_->launcher, [path = folder_.path() / kIdentityFile, copy = copy_begun_by(command)] {
      std::ofstream(path) << copy.SerializeAsString();
    });
  }
  channel_->queue(command);
  if (is_urgent(command)) {
    flush();
  } else if (!std::exchange(flush_due_, true)) {
    asio::post(io_, handler(&VmProcess::on_flush_due));
  }
}

void VmProcess::flush() {
  channel_->flush();
  if (channel_->backed_up() && !std::exchange(flush_due_, true)) {
    socket_.async_wait(Watch::wait_write, handler(&VmProcess::on_flush_due));
  }
}

void VmProcess::on_flush_due() {
  flush_due_ = false;
  if (channel_) flush();
}

void VmProcess::await_events() {
  socket_.async_wait(Watch::wait_read, handler(&VmProcess::on_readable));
}

void VmProcess::on_readable() {
  if (!channel_) return;
  channel_->receive();
  deliver_events();
  if (channel_->open()) return await_events();
  disconnect();
  redial_later();
}

void VmProcess::deliver_events() {
  for (vm::Event event; channel_->take(event);) {
    identify_.cancel();
    try {
      if (event.has_sharing()) share(event);
    } catch (const std::system_error& error) {
      // The attempt fails. A source's VM runs on.
      if (event.has_receiving()) kill();
      event.set_failed(error.what());
    }
    callbacks_.on_event(event);
    if (ends_sharing(event, shared_attempt_)) unshare();
  }
}

void VmProcess::share(const vm::Event& event) {
  unshare();
  // Whoever unmaps the last mapping pays for freeing the memory, which can take a second.
  const auto free_on_cleaner = [workers = workers_](MappedState* state) {
    asio::post(workers->cleaner, [doomed = std::unique_ptr<MappedState>(state)] {});
  };
  Descriptor file = channel_->take_descriptor();
  MappedState::GuestFiles guest;
  if (event.sharing().guest_pages() > 0) guest = {channel_->take_descriptor(), channel_->take_descriptor()};
  state_ = {new MappedState(event.sharing(), std::move(file), std::move(guest)), free_on_cleaner};
  shared_attempt_ = event.attempt();
  if (!event.has_precopying()) return;
  dirty_log_.own = SharedDirtyLog({state_, &state_->layout()});
  if (state_->guest()) dirty_log_.guest = SharedDirtyLog({state_, state_->guest()}, event.sharing().pages());
}

void VmProcess::unshare() {
  if (state_) {
    asio::post(workers_->cleaner,
               [own = dirty_log_.own.release_memory(), guest = dirty_log_.guest.release_memory()] {});
  }
  dirty_log_ = {};
  state_.reset();
}

void VmProcess::on_process_exit() {
  exited_ = true;
  reap_by_ = Time::clock::now() + kLongestWaitToReap;
  // A device that hung as it started has yet to arrange to die with its VM. The group's number is still its
  // own while that holds the lock, or this agent has yet to reap the VM. But init reaps a VM that was adopted.
  if (child_group_ && (has_child_in(*child_group_) || folder_.is_locked())) ::kill(-*child_group_, SIGKILL);
  if (channel_) {
    // Its last words may say why.
    while (channel_->receive() && channel_->open()) deliver_events();
    disconnect();
  }
  unshare();
  clean_up();
}

// Every device holds the lock too, so the folder can be removed only when they are all gone.
void VmProcess::clean_up() {
  auto job = [folder = folder_, group = child_group_, reap_by = reap_by_] {
    if (!group || reap(*group)) return folder.try_remove();
    return Time::clock::now() > reap_by && folder.try_remove() && reap_later(*group);
  };
  delegate(workers_->cleaner, std::move(job), &VmProcess::on_cleaned_up);
}

void VmProcess::on_cleaned_up(bool gone) {
  if (gone) return callbacks_.on_exit();
  retry_delay_ = std::min(retry_delay_ * 2, kLongestRetryDelay);
  retry_.expires_after(retry_delay_);
  retry_.async_wait(handler(adopting_ ? &VmProcess::adopt : &VmProcess::clean_up));
}

}  // namespace baton::hypervisor
