// A controller's ports, and its machine's faults.
#include "tests/simulator/world/controller.h"

#include "simulation/settings/validation.h"

namespace baton::simulator {
namespace {

// Some day in 2026.
constexpr Duration kWallAtStart = 1'780'000'000s;

// Stands for a signature, since no simulated host knows how it is made.
std::string signature_of(const cluster::StorePosition& position) {
  return fmt::format("{} {} {} {}", position.generation(), position.timeline(), position.revision(),
                     fmt::join(position.earlier_generations(), " "));
}

}  // namespace

Duration draw_clock_error(Random& random) {
  const Duration size = random.spread(1s, std::chrono::days{30});
  return random.chance(0.5) ? size : -size;
}

ControllerRun::ControllerRun(const ControllerSurroundings& around, Node& node, uint64_t instance,
                             const Duration& wall_error, std::function<void()> start_again)
    : start_again_(std::move(start_again)),
      around_(around),
      node_(node),
      wall_error_(wall_error),
      alarm_(node.executor, [this] { core_.on_wake(); }),
      store_(around.store.connect(node.executor)),
      core_({.name = node.name,
             .cluster = MemoryStore::kCluster,
             .address = node.name,
             .instance = instance,
             .standbys_from_hosts = around.standby_streams ? 0 : SIZE_MAX,
             .large_from_hosts = around.standby_streams ? 0 : SIZE_MAX,
             .check_backend_settings = sim::validate_behaviours},
            {*this, *store_, *this, *this, nullptr, this}) {}

void ControllerRun::call(Call call, std::function<void(Result)> done) {
  const auto unless_dead = [this](std::function<void()> task) { return lifetime_.guard(std::move(task)); };
  const std::function<void(Result)> answer = lifetime_.guard(std::move(done));
  around_.power_calls(call, unless_dead, [&executor = node_.executor, answer](const Result& result) {
    executor.at(executor.now(), [answer, result] { answer(result); });
  });
}

void ControllerRun::abandon() {
  for (const auto& [id, session] : sessions_) session.pipe->lose_tail();
  while (node_.powered && !sessions_.empty()) hang_up(sessions_.begin()->first);
}

control::SessionId ControllerRun::accept(std::shared_ptr<Stream> stream) {
  auto pipe = around_.network.pipe(node_, stream->host);
  sessions_[control::SessionId{++last_session_.value}] = {std::move(stream), std::move(pipe)};
  return last_session_;
}

void ControllerRun::on_message(control::SessionId session, const cluster::HostMessage& message) {
  if (!sessions_.contains(session)) return;
  around_.log.trace_message(sessions_.at(session).stream->host.name, node_.name, message);
  if (message.has_hello() && sessions_.at(session).stood_by) around_.log.reach("controller", "hello_on_standby");
  sessions_.at(session).stood_by |= message.has_standby();
  core_.on_host_message(session, message);
}

void ControllerRun::on_closed(control::SessionId session) {
  if (sessions_.erase(session) > 0) core_.on_host_lost(session);
}

uint64_t ControllerRun::wall_ms() const {
  return to_ms(kWallAtStart + now().time_since_epoch() + wall_error_);
}

void ControllerRun::send(control::SessionId session, cluster::ControllerMessage message) {
  const auto found = sessions_.find(session);
  if (found == sessions_.end()) return;
  if (message.has_redirect() && message.redirect().address() == node_.name)
    around_.log.reach("controller", "call_over");
  if (message.has_position()) message.mutable_position()->set_signature(signature_of(message.position()));
  found->second.pipe->send(
      [&log = around_.log, &from = node_.name, stream = found->second.stream, message = std::move(message)] {
        if (!stream->listener) return;
        log.trace_message(from, stream->host.name, message);
        stream->listener->on_controller_message(message);
      });
}

bool ControllerRun::is_signed(const cluster::StorePosition& position) const {
  return position.signature() == signature_of(position);
}

void ControllerRun::hang_up(control::SessionId session) {
  const auto closing = sessions_.extract(session);
  if (!closing) return;
  closing.mapped().pipe->send([stream = closing.mapped().stream] { stream->lose("closed by the controller"); });
}

void ControllerRun::gossip(const std::string& address, const cluster::Gossip& gossip) {
  Listing<ControllerRun>& listing = around_.directory.at(address);
  if (around_.network.is_cut(node_, *listing.node)) return;
  around_.network.pipe(node_, *listing.node)->send([receiver = listing.server, gossip] {
    if (const auto alive = receiver.lock()) alive->core_.on_gossip(gossip);
  });
}

void ControllerRun::on_note(std::string_view event, std::string_view subject, std::string_view detail) {
  around_.log.reach("controller", event);
  around_.log.trace(node_.name, "{} {} {}", event, subject, detail);
}

Controller::Controller(ControllerSurroundings around, std::string name, uint64_t seed)
    : around_(around),
      random_(seed),
      executor_(around.queue),
      node_{.name = std::move(name), .executor = executor_, .rate = Rate::of(1_GiB, 1s)} {
  around_.directory[node_.name].node = &node_;
  if (random_.chance(0.5)) wall_error = draw_clock_error(random_);
}

void Controller::stop(bool power_lost) {
  ++stops_;
  if (power_lost) node_.powered = false;
  if (run_) std::exchange(run_, nullptr)->abandon();
}

void Controller::start() {
  --stops_;
  executor_.at(executor_.now(), [this] {
    if (stops_ > 0 || run_) return;
    node_.powered = true;
    const uint64_t instance = random_.bits();
    run_ = std::make_shared<ControllerRun>(around_, node_, instance, wall_error, [this] { start_again(); });
    around_.directory[node_.name].server = run_;
    run_->store().set_cut_off(store_cuts_ > 0);
    run_->core().start();
  });
}

void Controller::start_again() {
  around_.queue.at(around_.queue.now(), [this] {
    stop(/*power_lost=*/false);
    start();
  });
}

void Controller::cut_from_store(bool cut) {
  store_cuts_ += cut ? 1 : -1;
  if (run_) run_->store().set_cut_off(store_cuts_ > 0);
}

}  // namespace baton::simulator
