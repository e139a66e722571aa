// Keeps placement's index in step with the mirror, at a cost that does not grow with the fleet.
#include <cmath>

#include "control/placement.h"

namespace baton::control {
namespace {

// A host sends to about three attempts at a time, so the next should differ from the last two.
constexpr size_t kDestinationsRemembered = 2;

}  // namespace

Placement::Placement(Fleet& fleet) : fleet_(fleet) {
  fleet.add_listener(*this);
}

void Placement::hold(const std::string& vm, const Host& host, Bytes incoming, const Host* source) {
  release(vm);
  holds_[vm] = {&host, incoming};
  Seat& seat = seats_[host.name];
  ++seat.held_slots;
  seat.held_bytes += incoming;
  seat.chosen = racks_[host.spec().rack()].chosen = ++choices_;
  recount(host);
  if (!source) return;
  auto& sent_to = seats_[source->name].sent_to;
  if (sent_to.size() == kDestinationsRemembered) sent_to.erase(sent_to.begin());
  sent_to.push_back(&host);
}

void Placement::release(const std::string& vm) {
  const auto hold = holds_.extract(vm);
  if (!hold) return;
  Seat& seat = seats_[hold.mapped().host->name];
  --seat.held_slots;
  seat.held_bytes -= hold.mapped().incoming;
  recount(*hold.mapped().host);
}

void Placement::on_vm(const cluster::VmRecord& /*before*/, const Vm* vm, Revision /*revision*/) {
  const Hold* hold = vm ? find(holds_, vm->name) : nullptr;
  if (hold && hold->host->vms.contains(vm)) release(vm->name);
}

Placement::Kind& Placement::kind_of(const v1::HostSpec& spec) {
  const Names models{spec.device_models().begin(), spec.device_models().end()};
  const auto [kind, added] = kinds_.try_emplace({models, spec.protocol() == v1::PROTOCOL_LEGACY, pool_label(spec)});
  if (added) kind->second.offer = spec;
  return kind->second;
}

void Placement::recount(const Host& host) {
  Seat& seat = seats_[host.name];
  count(seat, false);
  const size_t taken = host.vms.size() + seat.held_slots;
  const size_t room = host.spec().vm_slots() - std::min<size_t>(taken, host.spec().vm_slots());
  const bool eligible = host.registered() && !host.record.fenced() && host.bars == 0;
  seat.kind = eligible ? &kind_of(host.spec()) : nullptr;
  seat.rack = host.spec().rack();
  seat.free_slots = eligible && host.up() ? room : 0;
  seat.hopeful = eligible && (room > 0 || host.unsettled > 0 || seat.held_slots > 0);
  seat.rank = {host.incoming + seat.held_bytes, taken, seat.chosen, host.name};
  count(seat, true);
}

void Placement::count(const Seat& seat, bool present) {
  if (!seat.kind) return;
  const auto adjust = [present](auto& total, auto amount) { total = present ? total + amount : total - amount; };
  Kind& kind = *seat.kind;
  adjust(kind.hosts, size_t{1});
  adjust(kind.hopeful, size_t{seat.hopeful});
  adjust(kind.free_slots, seat.free_slots);
  if (seat.free_slots > 0) {
    auto& hosts = kind.racks[seat.rack];
    present ? void(hosts.insert(seat.rank)) : void(hosts.erase(seat.rank));
    if (hosts.empty()) kind.racks.erase(seat.rack);
  }

  Rack& rack = racks_[seat.rack];
  adjust(rack.hosts, size_t{1});
  adjust(rack.incoming, std::get<Bytes>(seat.rank));
  const RackRank before = std::exchange(rack.rank, {rack.load(Bytes{}), rack.chosen, seat.rack});
  for (auto& [offer, each] : kinds_) {
    each.rack_order.erase(before);
    if (each.racks.contains(seat.rack)) each.rack_order.insert(rack.rank);
  }
}

// A rack is limited by its uplink or by its hosts' links, and we cannot tell which: so somewhere between the two.
double Placement::Rack::load(Bytes more) const {
  return (incoming + more).real() / std::pow(static_cast<double>(std::max<size_t>(hosts, 1)), 0.75);
}

}  // namespace baton::control
