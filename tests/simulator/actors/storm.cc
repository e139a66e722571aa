// Aims faults, and heals them.
#include "tests/simulator/actors/storm.h"

namespace baton::simulator {
namespace {

// More than this at once, and nothing moves at all.
constexpr size_t kMostAtOnce = 5;

}  // namespace

Storm::Storm(World& world, Operator& people)
    : world_(world),
      people_(people),
      aimed_(world.random.spread(0.002, 0.15)),
      follow_up_(world.random.one_of({0.1, 0.4, 0.6})),
      longest_(world.random.one_of<Duration>({500ms, 4s, 15s})) {
  const double share = world.random.one_of({0.1, 0.3, 1.0});
  kinds_.push_back(&fault_kinds()[world.random.below(fault_kinds().size())]);
  for (const FaultKind& kind : fault_kinds()) {
    if (world.random.chance(share)) kinds_.push_back(&kind);
  }
  // A fault of its own hosts excuses a migration so much that some storms have none.
  if (world.random.chance(0.15)) {
    kinds_.clear();
    for (const FaultKind& kind : fault_kinds()) {
      if (kind.hits == FaultKind::Hits::kControlPlane) kinds_.push_back(&kind);
    }
  }
  world.witnesses.add(*this);
}

void Storm::rage_until(Time end) {
  end_ = end;
  const Duration longest_gap = world_.random.spread(1s, 10s);
  world_.repeat([this, longest_gap] { return world_.random.up_to(longest_gap); },
                [this] {
                  if (world_.records.vms.empty()) return world_.now() < end_;
                  const cluster::VmRecord& vm = world_.random.pick(world_.records.vms).second;
                  const HostName& other = world_.pick_present_host().name();
                  strike({HostName{vm.owner()}, other, VmName{vm.name()}, "at random"});
                  return world_.now() < end_;
                });
}

void Storm::on_phase(const HostName& host, const Subject& subject, v1::Phase phase) {
  const double weight = phase == v1::PHASE_HANDOVER ? 3 : phase == v1::PHASE_PAUSED ? 1.5 : 0.4;
  if (subject.peer.value.empty() || !world_.random.chance(aimed_ * weight)) return;
  strike_soon({host, subject.peer, subject.vm, v1::Phase_Name(phase)}, phase == v1::PHASE_PRECOPY ? 100ms : 5ms);
}

// An attempt in doubt, an adoption, a shutdown and a recovery are rare, so they are hit more often.
void Storm::on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) {
  const bool asked = after.attempt().state() == cluster::Attempt::ASKED;
  const bool adopted = before.lineage() != after.lineage() && after.has_adopted();
  const bool recovered = !before.has_attempt() && before.epoch() != after.epoch();
  const bool shuts_down = before.shutdown_epoch() != after.shutdown_epoch();
  if (!world_.random.chance(aimed_ * (asked || adopted || recovered || shuts_down ? 3 : 0.2))) return;
  const HostName peer{shuts_down            ? after.restart_host()
                      : after.has_attempt() ? after.attempt().destination()
                                            : after.ending().source()};
  const HostName owner{after.owner()};
  strike_soon({owner, peer.value.empty() ? owner : peer, VmName{after.name()}, "after a write"}, 20ms);
}

void Storm::strike_soon(Aim aim, Duration within) {
  const Duration delay = world_.random.chance(0.3) ? Duration{} : world_.random.spread(10us, within);
  world_.after(delay, [this, aim = std::move(aim)] { strike(aim); });
}

// Tells the checkers who is hit. Returns the numbers by which to end the fault.
std::vector<size_t> Storm::note_fault(FaultKind::Hits hits, const Aim& aim) {
  using enum FaultKind::Hits;
  std::vector<size_t> noted;
  if (hits == kNothing) return noted;
  if (hits != kControlPlane) noted.push_back(world_.faults.begin(aim.host));
  if (hits == kHostAndPeer) noted.push_back(world_.faults.begin(aim.peer));
  if (hits == kControlPlane || hits == kHostAndControlPlane) {
    noted.push_back(world_.faults.begin(FaultHistory::kControlPlane, world_.now()));
  }
  return noted;
}

void Storm::strike(Aim aim) {
  if (world_.now() >= end_ || unhealed_ == kMostAtOnce) return;
  if (!world_.is_present(aim.host) || !world_.is_present(aim.peer)) return;
  if (world_.random.chance(0.5)) std::swap(aim.host, aim.peer);
  const FaultKind& kind = *world_.random.pick(kinds_);
  Controller& controller = world_.random.pick(world_.controllers);
  const std::vector<size_t> noted = note_fault(kind.hits, aim);
  const std::string what = kind.hits == FaultKind::Hits::kControlPlane
                               ? fmt::format("{} {}", kind.name, controller.node().name)
                               : fmt::format("{} {} (peer {}, {}, {})", kind.name, aim.host.value, aim.peer.value,
                                             aim.vm.value, controller.node().name);
  world_.log.trace("FAULT", "{}", what);
  world_.log.reach("fault", kind.name);
  world_.log.reach("aim", aim.moment);

  ++unhealed_;
  const auto undo = kind.strike({world_, people_, world_.host(aim.host), world_.host(aim.peer), aim.vm, controller});
  const Duration length = world_.random.spread(world_.random.chance(0.2) ? 100us : 50ms, longest_);
  world_.after(length, [this, undo, noted, what] {
    undo([this, noted, what] {
      world_.log.trace("HEALED", "{}", what);
      for (const size_t fault : noted) world_.faults.end(fault, world_.now());
      --unhealed_;
    });
  });
  aim.moment = "after a fault";
  if (world_.random.chance(follow_up_)) strike_soon(std::move(aim), world_.random.one_of<Duration>({5ms, length + 1s}));
}

}  // namespace baton::simulator
