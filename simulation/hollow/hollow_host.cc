// Builds each run of a hollow host's agent, and carries out the faults that it is ordered to have.
#include "simulation/hollow/hollow_host.h"

#include "base/version.h"
#include "host/ack_provoker.h"
#include "host/agent.h"
#include "simulation/hollow/controller_line.h"
#include "transport/scheduling/path.h"

namespace baton::hollow {
namespace {

// Both ends of a link must agree on it, so it cannot depend on their speed.
constexpr Bytes kLargestDeviceWindow = 1_GiB;
using IdleGrid = std::chrono::duration<int64_t, std::deci>;

// Grains so large that a busy link costs some fifty chunks a second, whatever its speed. They are worked out from
// that speed, which a real agent is never told.
transport::Tuning coarse_tuning(Rate link) {
  const Rate rate = link.known() ? link : from_mbit(100'000);
  constexpr Duration kGrain = 20ms;
  // Two chunks keep a link busy. A pause's last bytes wait behind this queue, and no ping here would show a longer one.
  constexpr Duration kQueue = 2 * kGrain + 8ms;
  const Bytes grain = std::max(rate.in(kGrain), 8_KiB);
  return {.slack = kQueue / transport::kShortQueue,
          .smallest_chunk = grain,
          .worthwhile_chunk = grain,
          .largest_chunk = grain,
          .largest_device_window = kLargestDeviceWindow,
          .channels = 1,
          .control_meets_queues = false,
          .tick = 250ms,
          .ping_every = 1s,
          .silence = 5s};
}

model::Options prompt_vms() {
  return {.largest_device_window = kLargestDeviceWindow, .latency = 0ms};
}

}  // namespace

// A hollow host's VMs live in this process, so each start of the process is a boot. Within one, an agent adopts them
// all.
class HollowHost::Machine final : public host::Machine {
 public:
  Machine(const std::string& name, uint64_t boot) {
    description_.set_firmware_uuid("hollow-" + name);
    description_.set_boot_id(std::to_string(boot));
    description_.add_lock_files("hollow");
  }

  cluster::Machine describe() const override { return description_; }
  void lock(uint32_t /*lock_id*/) override {}
  void unlock() override {}
  size_t count_other_processes(uint32_t /*lock_id*/) const override { return 0; }

 private:
  cluster::Machine description_;
};

// One run of the host's agent, with the ports that die with it.
class HollowHost::Run final : private host::Clock {
 public:
  explicit Run(HollowHost& host)
      : lane_(host.lane_),
        links_({host.spec_, host.wiring_, lane_, host.commons_.trunks, host.hypervisor_, host.commons_.random()}),
        line_(new_line(host)),
        second_line_(new_line(host)),
        provoker_(host.hypervisor_, links_),
        agent_({.spec = host.spec_,
                .controllers = host.commons_.controllers,
                .position = host.witness_.position(),
                .instance = host.commons_.random(),
                .tuning = coarse_tuning(host.link_rate_),
                .checkpoint_rate = {}},
               host::Ports{*this, line_, provoker_, provoker_, host.witness_, *host.machine_, host.storage_,
                           &second_line_}) {
    agent_.start();
  }

  Links& links() { return links_; }
  const host::Agent& agent() const { return agent_; }

 private:
  static ControllerLine new_line(HollowHost& host) {
    const auto credentials = [&host] { return host.credentials_; };
    return {std::make_unique<host::GrpcControllers>(host.commons_.io, host.commons_.poller, credentials), host.lane_,
            host.wiring_.cut_off};
  }

  Time now() const override { return lane_.now(); }

  // A task cannot be taken off the timeline. So a later time leaves the task that is there, which then adds another.
  void wake_at(Time time) override {
    // Idle hosts wake together.
    if (time != kNever && time > now() + 1s) time = Time{std::chrono::ceil<IdleGrid>(time.time_since_epoch())};
    wanted_ = time;
    if (time >= due_) return;
    due_ = time;
    lane_.at(std::max(time, now()), lifetime_.guard([this, time] { on_due(time); }));
  }

  void on_due(Time time) {
    if (time != due_) return;
    due_ = kNever;
    if (wanted_ > now()) return wake_at(wanted_);
    wanted_ = kNever;
    agent_.on_wake();
  }

  Timeline::Lane& lane_;
  Time wanted_ = kNever;
  Time due_ = kNever;
  Lifetime lifetime_;
  Links links_;
  ControllerLine line_;
  ControllerLine second_line_;
  host::AckProvoker provoker_;
  host::Agent agent_;
};

HollowHost::HollowHost(Commons& commons, const Share::Host& plan, Cable& uplink,
                       std::shared_ptr<grpc::ChannelCredentials> credentials)
    : commons_(commons),
      spec_(plan.spec()),
      link_rate_(from_mbit(plan.link_mbit())),
      credentials_(std::move(credentials)),
      wiring_{.link = Cable{link_rate_}, .uplink = uplink},
      lane_(commons.timeline),
      outside_(commons.timeline),
      witness_(HostName{spec_.name()}, commons.history, commons.test_points,
               {.on_released = std::bind_front(&HollowHost::on_released, this),
                // After the commands with which it stopped its VMs.
                .on_superseded = [this] { lane_.soon([this] { kill_agent(); }); },
                .on_outdated = [this] { lane_.soon([this] { restart_agent(); }); },
                .controller_address = [this] { return run_->agent().controller_address(); }}),
      hypervisor_(lane_, witness_, prompt_vms()),
      machine_(std::make_unique<Machine>(spec_.name(), commons.random())) {
  spec_.set_version(version());
  spec_.set_commit(commit());
  spec_.set_peer_address(commons.trunks.address());
  // Placement never moves a VM out of its pool, so no real VM is sent here, and no byte-free one to a real host.
  (*spec_.mutable_labels())["pool"] = "hollow";
}

HollowHost::~HollowHost() = default;

bool HollowHost::attached() const {
  return run_ && run_->agent().stats().attached;
}

void HollowHost::start() {
  if (!run_) run_ = std::make_unique<Run>(*this);
}

void HollowHost::obey(const Order& order) {
  switch (order.action()) {
    case Order::START:
      return start();
    case Order::KILL:
      return kill_agent();
    case Order::CRASH:
      run_.reset();
      hypervisor_.crash();
      return set_paused(false);
    case Order::PAUSE:
    case Order::CONTINUE:
      return set_paused(order.action() == Order::PAUSE);
    case Order::CUT:
    case Order::MEND:
      return set_cut(order.peer(), order.action() == Order::CUT);
    case Order::SET_LINK:
      wiring_.link.out.set_rate(from_mbit(order.link_mbit()));
      return wiring_.link.in.set_rate(from_mbit(order.link_mbit()));
    default:
      return;
  }
}

void HollowHost::on_parcel(Parcel parcel) {
  if (run_) run_->links().on_parcel(std::move(parcel));
}

void HollowHost::on_trunk_broken(const std::string& address, const std::string& why) {
  if (run_) run_->links().on_trunk_broken(address, why);
}

void HollowHost::kill_agent() {
  run_.reset();
  hypervisor_.lose_agent();
}

void HollowHost::restart_agent() {
  // A fault may have killed it meanwhile.
  if (!run_) return;
  kill_agent();
  start();
}

void HollowHost::set_paused(bool paused) {
  paused_ = paused;
  paused ? lane_.freeze() : lane_.thaw();
}

void HollowHost::set_cut(const std::string& peer, bool cut) {
  if (peer.empty()) {
    wiring_.cut_off = std::max(0, wiring_.cut_off + (cut ? 1 : -1));
  } else if (cut) {
    wiring_.cut_from.insert(peer);
  } else {
    wiring_.cut_from.extract(peer);
  }
}

// The runner's order is waiting to be read. The host stands still until then, so that it is struck in this phase.
void HollowHost::on_released(const VmName& vm, host::TestPoints::Order order) {
  constexpr Duration kTimeToReadOrders = 10ms;
  if (order == host::TestPoints::Order::kCorrupt) return run_->links().corrupt(vm);
  lane_.freeze();
  outside_.at(outside_.now() + kTimeToReadOrders, [this] { set_paused(paused_); });
}

}  // namespace baton::hollow
