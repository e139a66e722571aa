// The agent's handle on one VM's processes, from their launch or adoption until the last of them is gone.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "hypervisor/client/mapped_state.h"
#include "hypervisor/client/shared_dirty_log.h"
#include "hypervisor/client/workers.h"
#include "hypervisor/ipc/channel.h"
#include "hypervisor/ipc/run_folder.h"
#include "hypervisor/ipc/spawn.h"

namespace baton::hypervisor {

// Dropping it leaves the processes running.
class VmProcess : public std::enable_shared_from_this<VmProcess> {
 public:
  struct Callbacks {
    std::function<void(const vm::Event&)> on_event;
    std::function<void()> on_exit;
  };

  VmProcess(boost::asio::io_context& io, std::shared_ptr<Workers> workers, RunFolder folder, Callbacks callbacks);
  ~VmProcess();

  // Call one of these, once.
  // The process inherits what `take_locks` returns. A worker calls that.
  void launch(Program program, std::function<std::vector<Descriptor>()> take_locks);
  void adopt();
  // Starts nothing: the VM says `failed`, and exits.
  void refuse(std::string why);

  void send(const vm::Command& command);
  void kill();
  DirtyLog& dirty_log() { return dirty_log_; }
  std::shared_ptr<MappedState> shared_state() const { return state_; }

 private:
  struct Launched {
    pid_t pid = 0;
    std::string error;
  };

  auto handler(void (VmProcess::*method)());
  template <typename Job, typename Result>
  void delegate(boost::asio::thread_pool& worker, Job job, void (VmProcess::*then)(Result));

  void on_launched(Launched launched);
  void fail(const std::string& reason);
  void connect(Descriptor socket);
  void attach(Descriptor socket);
  void identify();
  void disconnect();
  void redial_later();
  void redial();
  void watch(Descriptor pidfd);

  void flush();
  void on_flush_due();
  void await_events();
  void on_readable();
  void deliver_events();
  void share(const vm::Event& event);
  void unshare();

  void await_exit();
  void on_pidfd_ready();
  void on_process_exit();
  void clean_up();
  void on_cleaned_up(bool gone);

  boost::asio::io_context& io_;
  const std::shared_ptr<Workers> workers_;
  const RunFolder folder_;
  const Callbacks callbacks_;

  std::optional<Channel> channel_;
  // Watches the channel's socket, which the channel owns.
  boost::asio::posix::stream_descriptor socket_;
  bool flush_due_ = false;

  boost::asio::posix::stream_descriptor pidfd_;
  // The process group to reap, if this agent started it.
  std::optional<pid_t> child_group_;
  bool adopting_ = false;
  // It is in another pid namespace, so this agent can neither watch nor signal it.
  bool out_of_sight_ = false;
  bool killed_ = false;
  bool exited_ = false;
  Time reap_by_ = kNever;
  boost::asio::steady_timer redial_;
  boost::asio::steady_timer retry_;
  boost::asio::steady_timer identify_;
  Duration retry_delay_ = 500us;

  uint64_t shared_attempt_ = 0;
  std::shared_ptr<MappedState> state_;
  JoinedDirtyLog dirty_log_;
};

}  // namespace baton::hypervisor
