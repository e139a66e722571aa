// Backoff scales with the heartbeat that controllers ask for, which they lengthen as the fleet grows.
#include "host/session.h"

#include <algorithm>
#include <map>

#include "base/check.h"

namespace baton::host {
namespace {

// A challenge that was not met is tried again soon, since processes that were killed take a moment to exit.
constexpr Duration kShortestAnswerDelay = 20ms;
// A host that has rebooted is refused until its controller gives up the old connection, and its VMs are down meanwhile.
// Controllers forget a refused agent that has been silent for many times this long.
constexpr Duration kLongestAnswerDelay = 500ms;
constexpr Duration kWaitForStorage = 1s;
// By what they cost a controller.
constexpr int kHellosInAHandshake = 4;

}  // namespace

Session::Session(const Options& options, Controllers& controllers, Controllers::Listener& listener, Machine& machine,
                 std::function<void(cluster::Hello&)> complete_hello, Controllers* more_controllers)
    : options_(options),
      streams_(options.spec.name(), controllers, more_controllers, listener, ~options.instance),
      complete_hello_(std::move(complete_hello)),
      jitter_(options.instance),
      restart_check_(machine, static_cast<uint32_t>(options.instance)),
      in_turn_(options.controllers) {
  BATON_CHECK(!in_turn_.empty());
  std::ranges::rotate(in_turn_, in_turn_.begin() + static_cast<ptrdiff_t>(jitter_.number() % in_turn_.size()));
}

void Session::on_message(Time now, const cluster::ControllerMessage& message) {
  if (message.has_redirect()) {
    on_lost(now);
    preferred_ = message.redirect().address();
    // Controllers that disagree on who serves the rack would otherwise pass the host back and forth at full speed.
    if (failures_ <= 1) due_ = now;
    return;
  }
  if (message.has_challenge()) return on_challenge(now, message.challenge());
  if (message.has_welcome()) {
    const cluster::Welcome& welcome = message.welcome();
    restart_check_.on_welcome();
    state_ = State::kAttached;
    run_ = RunNumber{welcome.run()};
    keep_pace(welcome.heartbeat_ms(), welcome.silence_ms());
    failures_ = timeouts_ = 0;
    idle_ = {};
    echoed_clock_ = 0;
    least_trip_ = Duration::max();
    queue_.reset();
  }
  if (const cluster::ControllerHeartbeat& heartbeat = message.heartbeat(); heartbeat.heartbeat_ms() > 0) {
    keep_pace(heartbeat.heartbeat_ms(), heartbeat.silence_ms());
    spread_ = from_ms(heartbeat.spread_ms());
    idle_ = from_ms(heartbeat.idle_ms());
    preferred_ = heartbeat.fallback();
    streams_.on_heartbeat(now, heartbeat);
    if (heartbeat.echo_us() != 0) {
      const Duration trip = from_us(to_us(now.time_since_epoch()) - heartbeat.echo_us());
      least_trip_ = std::min(least_trip_, trip);
      // A queue comes and goes between two heartbeats.
      queue_ = std::max(trip - least_trip_, scaled(queue_.value_or(0s), 0.75));
    }
  }
  if (message.welcome().has_time() || message.heartbeat().has_time()) {
    time_heard_ = message.has_welcome() ? message.welcome().time() : message.heartbeat().time();
    time_heard_at_ = now;
  }
  if (attached()) due_ = now + silence_;
}

cluster::ClockEcho Session::echo_clock(Time now) const {
  cluster::ClockEcho echo;
  *echo.mutable_heard() = time_heard_;
  echo.set_heard_at_ms(to_ms(time_heard_at_.time_since_epoch()));
  echo.set_sent_at_ms(to_ms(now.time_since_epoch()));
  echo.set_boot_id(restart_check_.boot_id());
  return echo;
}

void Session::on_challenge(Time now, const cluster::Challenge& challenge) {
  const bool repeated = challenge.revision() == challenge_.revision();
  answer_delay_ = repeated ? std::clamp(2 * answer_delay_, kShortestAnswerDelay, kLongestAnswerDelay) : Duration{};
  challenge_ = challenge;
  state_ = State::kChallenged;
  due_ = now + (!repeated && restart_check_.needs_listed_runs(challenge) ? kWaitForStorage : answer_delay_);
}

void Session::on_listed_runs(Time now, claims::Runs runs) {
  restart_check_.on_listed_runs(std::move(runs));
  if (state_ == State::kChallenged) due_ = std::min(due_, now + answer_delay_);
}

void Session::keep_pace(uint32_t heartbeat_ms, uint32_t silence_ms) {
  heartbeat_every_ = std::max<Duration>(from_ms(heartbeat_ms), 10ms);
  silence_ = std::max<Duration>(from_ms(silence_ms), scaled(heartbeat_every_, 1.25));
}

void Session::on_lost(Time now, Duration spread_already) {
  streams_.disconnect();
  // A lost controller's hosts would all call at once. Calls that then time out do so as far apart as they began.
  const bool has_standby = attached() && !streams_.standby_address().empty();
  if (has_standby) preferred_ = streams_.standby_address();
  const Duration spread = has_standby ? spread_ / kHellosInAHandshake : spread_;
  const Duration crowd = attached() ? spread - spread_already : Duration::zero();
  state_ = State::kWaiting;
  const Duration longest = std::max(crowd, heartbeat_every_ / 16 * (1 << std::min(failures_++, 4U)));
  due_ = now + jitter_.below(longest);
}

Time Session::advance(Time now) {
  if (now >= due_ && state_ == State::kChallenged) {
    restart_check_.examine(challenge_);
    send_hello(now);
  }
  if (now >= due_ && state_ == State::kCalling && silences_left_ > 1) {
    --silences_left_;
    // A controller that lost power and came back has forgotten the call, and says so only when it is sent something.
    cluster::HostMessage nudge;
    nudge.mutable_heartbeat();
    streams_.send(std::move(nudge));
    due_ = now + silence_;
  }
  if (now >= due_ && state_ != State::kWaiting) {
    if (!attached()) ++timeouts_;
    // Each host counts the silence from its own last heartbeat.
    on_lost(now, heartbeat_every_);
  }
  if (now >= due_) call(now);
  return due_;
}

void Session::call(Time now) {
  const std::string address = preferred_.empty() ? in_turn_.front() : std::exchange(preferred_, {});
  std::ranges::stable_partition(in_turn_, [&](const std::string& other) { return other != address; });
  streams_.connect(address);
  send_hello(now);
}

void Session::send_hello(Time now) {
  state_ = State::kCalling;
  // Giving up on a controller that is working through a crowd would only add to the crowd.
  due_ = now + silence_ + spread_;

  cluster::HostMessage message;
  cluster::Hello& hello = *message.mutable_hello();
  *hello.mutable_spec() = options_.spec;
  hello.set_run(run_.value);
  hello.set_instance(options_.instance);
  hello.set_probes_storage(true);
  if (run_.value == 0) restart_check_.add_evidence(hello);
  if (complete_hello_) complete_hello_(hello);

  // If every controller has been too slow, the cause may be the path, or the crowd that is calling.
  silences_left_ = 1 << std::min<size_t>(timeouts_ / in_turn_.size(), 3);
  streams_.send(std::move(message));
}

void Session::send(cluster::HostMessage message) {
  if (attached()) streams_.send(std::move(message));
}

void Session::send_heartbeat(Time now, cluster::HostMessage message) {
  const cluster::HostHeartbeat& heartbeat = message.heartbeat();
  std::string status = heartbeat.backlog().SerializeAsString() + heartbeat.inventory().SerializeAsString();
  for (const auto& [name, level] :
       std::map<std::string, uint32_t>(heartbeat.levels().begin(), heartbeat.levels().end()))
    status += name + std::to_string(level);
  const uint64_t clock_id = heartbeat.clock().heard().clock_id();
  const bool new_echo = std::exchange(echoed_clock_, clock_id) != clock_id;
  const bool news = !heartbeat.vms().empty() || heartbeat.has_traffic() || new_echo || status != last_status_;
  const bool next_is_in_time = now + heartbeat_every_ < last_heartbeat_at_ + idle_;
  if (!news && next_is_in_time) return;
  last_heartbeat_at_ = now;
  last_status_ = std::move(status);
  message.mutable_heartbeat()->set_sent_at_us(to_us(now.time_since_epoch()));
  send(std::move(message));
}

}  // namespace baton::host
