// Keeps an agent attached to some controller: whom to call, when to give up on them, and when to call again.
#pragma once

#include <functional>

#include "base/jitter.h"
#include "host/options.h"
#include "host/ports.h"
#include "host/restart_check.h"
#include "host/streams.h"

namespace baton::host {

class Session {
 public:
  Session(const Options& options, Controllers& controllers, Controllers::Listener& listener, Machine& machine,
          std::function<void(cluster::Hello&)> complete_hello = {}, Controllers* more_controllers = nullptr);

  // Sees every message first.
  void on_message(Time now, const cluster::ControllerMessage& message);
  // `spread_already`: the time over which the other hosts of that controller will find out.
  void on_lost(Time now, Duration spread_already = {});
  // Connects, or hangs up on a silent controller. Call again at the time that it returns.
  Time advance(Time now);

  // A challenge that needs them is answered once they are here, or after a second.
  void on_listed_runs(Time now, claims::Runs runs);

  // For good.
  void hang_up() { streams_.disconnect_both(); }

  // Dropped unless attached: whatever matters is sent again.
  void send(cluster::HostMessage message);
  // Also dropped if it says nothing new, and the controller can do without.
  void send_heartbeat(Time now, cluster::HostMessage message);

  bool attached() const { return state_ == State::kAttached; }
  // Of the controller that it called last.
  const std::string& address() const { return streams_.address(); }
  RunNumber run() const { return run_; }
  const RestartCheck& restart_check() const { return restart_check_; }
  // Why this agent may not take over from the host's last run; empty if nothing is known to stop it.
  const std::string& obstacle() const { return restart_check_.obstacle(); }
  Duration heartbeat_every() const { return heartbeat_every_; }
  // The most that recent round trips to its controller took beyond the shortest. Empty if that is not known.
  std::optional<Duration> queue() const { return attached() ? queue_ : std::nullopt; }
  cluster::ClockEcho echo_clock(Time now) const;
  // Whether the last heartbeat echoed the clock of the latest planner that this host has heard of.
  bool has_echoed_clock() const { return echoed_clock_ == time_heard_.clock_id(); }

 private:
  enum class State { kWaiting, kCalling, kChallenged, kAttached };

  void keep_pace(uint32_t heartbeat_ms, uint32_t silence_ms);
  void call(Time now);
  void on_challenge(Time now, const cluster::Challenge& challenge);
  void send_hello(Time now);

  const Options& options_;
  Streams streams_;
  const std::function<void(cluster::Hello&)> complete_hello_;
  Jitter jitter_;
  RestartCheck restart_check_;
  cluster::Challenge challenge_;
  Duration answer_delay_{};

  State state_ = State::kWaiting;
  // When to call, to answer a challenge, or else to stop waiting for the controller.
  Time due_{};
  // The one that it called longest ago is first. Calling a paused controller again would cost a whole call.
  std::vector<std::string> in_turn_;
  // The next to call: where it was redirected, or else the fallback that its controller named.
  std::string preferred_;
  uint32_t failures_ = 0;
  uint32_t timeouts_ = 0;
  // How many more times `silence_` the present call may take.
  int silences_left_ = 0;

  RunNumber run_;
  Duration heartbeat_every_ = 500ms;
  Duration silence_ = 2s;
  Duration spread_{};
  Duration idle_{};
  Time last_heartbeat_at_ = Time::min();
  std::string last_status_;
  cluster::ClusterTime time_heard_;
  Time time_heard_at_{};
  uint64_t echoed_clock_ = 0;
  Duration least_trip_ = Duration::max();
  std::optional<Duration> queue_;
};

}  // namespace baton::host
