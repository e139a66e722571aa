// A device's address is its host's name.
#include "tests/simulator/fencing/power_grid.h"

#include "control/power/fencer.h"
#include "host/beat/beat_file.h"

namespace baton::simulator {
namespace {

constexpr Duration kLookEvery = 250ms;
// A host that wakes up at the last moment cannot be seen to have: its beat has yet to be written, read and heard of.
constexpr Duration kTimeToBeSeen = 8s;

}  // namespace

PowerGrid::PowerGrid(World& world) : world_(world) {
  // A controller's agents die with it, but what they have sent goes on.
  world.power_calls = [this](const Devices::Call& call, auto unless_dead, auto done) {
    world_.after(world_.random.spread(30ms, 200ms), unless_dead([=, this] { on_call(call, done); }));
  };
  world.repeat([] { return kLookEvery; },
               [this] {
                 check_fences();
                 for (Host& host : world_.hosts) host.vm_executor().at(world_.now(), [&] { beat(host); });
                 return true;
               });
}

void PowerGrid::install(const v1::FencingPolicy& policy) {
  v1::SetFencingRequest settings;
  *settings.mutable_policy() = policy;
  client_.change(&control::Api::set_fencing, settings);
  give_devices();
}

void PowerGrid::give_devices() {
  v1::SetPowerDevicesRequest request;
  for (const Host& host : world_.hosts) {
    auto& given = *request.add_hosts();
    given.set_name(host.name().value);
    v1::PowerDevice& bmc = *given.add_methods()->add_devices();
    bmc.set_agent("fence_ipmilan");
    (*bmc.mutable_options())["ip"] = given.name();
    v1::PowerDevice& outlet = *given.add_methods()->add_devices() = bmc;
    outlet.set_agent("fence_apc");
    outlet.set_trusted(true);
    (*outlet.mutable_options())["plug"] = given.name();
  }
  client_.change(&control::Api::set_power_devices, request);
  world_.run_for(5s);
}

void PowerGrid::turn_off(Host& host) {
  ended_runs_[host.name().value] = world_.records.hosts.at(host.name().value).run();
  if (std::exchange((*this)[host].off, true)) return;
  world_.log.trace(host.name().value, "loses its power");
  host.crash(/*power_lost=*/true);
}

void PowerGrid::turn_on(Host& host) {
  if (!(*this)[host].off) return;
  // A registration may have been on its way when the power went.
  turn_off(host);
  (*this)[host].off = false;
  host.start_agent();
}

void PowerGrid::on_call(const Devices::Call& call, const std::function<void(Devices::Result)>& done) {
  Host& host = world_.host(HostName{call.device.options().at("ip")});
  const Machine& machine = (*this)[host];
  const bool is_outlet = call.device.options().contains("plug");
  const Mood mood = is_outlet ? machine.outlet : machine.bmc;
  const auto answer = [&](Duration delay, Devices::State state) {
    const uint64_t turn = machine.errors_vary ? to_ms(world_.now().time_since_epoch()) : 0;
    world_.after(delay, [=] { done({state, "it timed out" + std::string(turn % 97, '!')}); });
  };
  if (world_.now() > call.deadline) return answer(0s, Devices::State::kUnknown);
  if (mood == Mood::kSilent) {
    world_.log.reach("power", "silent device");
    return answer(machine.time_out, Devices::State::kUnknown);
  }
  if (is_outlet && machine.miswired) return answer(50ms, Devices::State::kOff);
  if (Host* other = is_outlet ? machine.outlet_feeds : nullptr) {
    if (call.action == Devices::Action::kCut) turn_off(*other);
    return answer(50ms, (*this)[*other].off ? Devices::State::kOff : Devices::State::kOn);
  }
  if (call.action == Devices::Action::kRead)
    return answer(50ms, machine.off ? Devices::State::kOff : Devices::State::kOn);

  const Duration latest = call.deadline + control::kLongestDeviceDelay - world_.now();
  send_cut(host, mood == Mood::kSound ? 100ms : mood == Mood::kLate ? world_.random.up_to(latest) : Duration::max());
  answer(150ms, mood == Mood::kSound ? Devices::State::kOff : Devices::State::kUnknown);
}

void PowerGrid::send_cut(Host& host, Duration delay) {
  const std::string& name = cuts_sent.emplace_back(host.name().value);
  const cluster::HostRecord& record = world_.records.hosts.at(name);
  world_.log.reach("power", "cut");
  if (record.cut_run() != record.run()) world_.log.violate("fencing", "{} is sent a cut that is not on record", name);
  const Machine& machine = (*this)[host];
  if (machine.looked_at >= world_.now() - kLookEvery && machine.guests_run_since < world_.now() - kTimeToBeSeen)
    world_.log.violate("fencing", "{} is sent a cut while its guests run", name);
  if (delay == Duration::max()) return;
  world_.after(delay, [this, &host, &record, run = record.run(), delay] {
    if (delay > 1s) world_.log.reach("power", host.has_agent() ? "late cut of a host with an agent" : "late cut");
    if (record.run() != run || !record.unreachable())
      world_.log.violate("fencing", "a cut reached {} after it had been let in again", host.name().value);
    turn_off(host);
  });
}

// As baton-beat does. It is not called while the host is frozen.
void PowerGrid::beat(Host& host) {
  Machine& machine = (*this)[host];
  const Time now = world_.now();
  const bool was_frozen = std::exchange(machine.looked_at, now) < now - kLookEvery;
  machine.guests_run_since = host.holds_no_vm() ? kNever : was_frozen ? now : std::min(machine.guests_run_since, now);

  const Host::BeatOrders& orders = host.beat_orders;
  if (machine.off || orders.interval_ms == 0) return;
  std::string& text = world_.files[host::BeatFile::path_of(host.name().value)];
  const host::BeatFile last = host::BeatFile::parse(text).value_or(host::BeatFile{});
  const uint64_t now_ms = to_ms(now.time_since_epoch());
  const bool runs = host.has_agent() || !host.holds_no_vm();
  const bool is_due = now >= orders.beat_from && now_ms >= last.stamp + orders.interval_ms && runs;
  const uint32_t interval_ms = machine.gives_notice ? host::BeatFile::kNoticeMs : orders.interval_ms;
  if (is_due || last.run != orders.run.value || last.interval_ms != interval_ms)
    text = host::BeatFile{orders.run.value, interval_ms, now_ms}.text();
}

void PowerGrid::check_fences() {
  for (const auto& [name, record] : world_.records.hosts) {
    if (!record.fenced() || record.fenced_through().empty()) continue;
    world_.log.reach("power", record.cut_run() == record.run() ? "fenced after a cut" : "found off");
    // A run's registration may reach the store after its host has lost power.
    if (machines_[name].off || ended_runs_[name] == record.run()) continue;
    world_.log.violate("fencing", "{} is on, and run {} was fenced without having lost power", name, record.run());
  }
}

}  // namespace baton::simulator
