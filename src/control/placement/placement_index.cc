// Keeps placement's index in step with the mirror, at a cost that does not grow with the fleet.
#include <bit>

#include "control/bandwidth/allocator.h"
#include "control/placement/placement.h"

namespace baton::control {
namespace {

// With each report of any source, so that one false measurement is forgotten.
constexpr double kSourceFading = 0.0001;
// In a rush of new attempts, a host's first rates only show how soon its sources began, and most of the VMs would be
// placed by them. So they are ignored.
constexpr size_t kHoldsInARush = 64;
constexpr Duration kRushLingers = 500ms;
constexpr size_t kFirstRates = 6;

int size_class(const Resources& limits) {
  constexpr int kWidths = 64;
  const auto width = [](int64_t amount) { return static_cast<int>(std::bit_width<uint64_t>(amount)); };
  return kWidths * width(limits.memory_bytes) + width(limits.devices);
}

// What will be free if every migration that is under way succeeds.
Resources leaving(const Host& host) {
  Resources sum;
  for (const Vm* vm : host.vms) {
    const bool stays = vm->record.has_attempt() ? vm->record.attempt().destination() == host.name : vm->owner == &host;
    if (!stays || vm->record.deleting()) sum += vm->resources;
  }
  return sum;
}

Resources queued_aside(const Host& host, const Fleet& fleet) {
  Resources sum;
  for (const Vm* vm : host.vms) {
    if (vm->record.migration().empty() || vm->owner != &host || vm->record.has_attempt()) continue;
    const Migration* migration = fleet.migration(vm->record.migration());
    if (!migration || migration->stored().state() == v1::Migration::CLEANING_UP) continue;
    if (!migration->stored().makes_room_for().empty()) sum += vm->resources;
  }
  return sum;
}

// VMs that have just arrived. They can be moved aside as soon as their migrations are recorded as complete.
Resources just_arrived(const Host& host, const Fleet& fleet) {
  Resources sum;
  for (const Vm* vm : host.vms) {
    if (vm->record.migration().empty() || vm->owner != &host || vm->record.has_attempt()) continue;
    const Migration* migration = fleet.migration(vm->record.migration());
    if (!migration || migration->stored().state() == v1::Migration::CLEANING_UP) continue;
    if (migration->stored().destination() == host.name) sum += vm->resources;
  }
  return sum;
}

}  // namespace

Placement::Placement(Fleet& fleet, const ClusterClock& clock, const Reports& reports)
    : fleet_(fleet), reports_(reports), failures_(fleet, clock) {
  fleet.add_listener(*this);
}

void Placement::give_up_on_absent_hosts(const ClusterClock& clock) {
  for (const std::string& name : fleet_.unreachable_hosts()) {
    const cluster::HostRecord& record = fleet_.host(name)->record;
    const bool long_absent = record.unreachable() && clock.since(record.reachability_changed_at()) > kLongestAbsence;
    Seat& seat = seats_.at(fleet_.host(name));
    if (std::exchange(seat.long_absent, long_absent) != long_absent) index_room(seat);
  }
}

void Placement::on_heartbeat(const Host& host, const cluster::HostHeartbeat& heartbeat) {
  std::vector<const Host*> counted;
  for (const auto& report : heartbeat.vms()) {
    const Vm* vm = report.has_progress() ? fleet_.vm(report.vm()) : nullptr;
    const Host* destination = vm ? fleet_.host(vm->record.attempt().destination()) : nullptr;
    if (destination && std::ranges::count(counted, destination) == 0)
      on_report_about(*counted.emplace_back(destination));
  }
  if (heartbeat.has_traffic()) {
    const Rate sent = Rate::of(Bytes{heartbeat.traffic().bytes_per_s()}, 1s);
    fastest_source_ = std::max(sent, Rate{fastest_source_.bytes_per_s * (1 - kSourceFading)});
  }
  const Time now = reports_.of_host(host.name).heard_at;
  if (holds_.size() >= kHoldsInARush) rush_until_ = now + kRushLingers;
  if (!heartbeat.has_received_bytes_per_s()) return;
  if (++seats_[&host].rates_reported <= kFirstRates && now < rush_until_) return;
  const std::string& rack = host.spec().rack();
  const Rate rate = Rate::of(Bytes{heartbeat.received_bytes_per_s()}, 1s);
  if (intakes_.on_report(host.name, rack, racks_[rack].hosts, rate)) on_report_about(host);
}

void Placement::set_measured_capacity(const Host& host, Rate capacity) {
  intakes_.set_measured_capacity(host.name, capacity);
  recount(host);
}

// Reports only move a host a little within the indexes, so among thousands of migrations most are passed over.
void Placement::on_report_about(const Host& host) {
  size_t& reports = seats_[&host].reports_passed_over;
  if (++reports < reports_for_each_heeded(fleet_)) return;
  reports = 0;
  recount(host);
}

// The drains last as long as their busiest source sends, or as all destinations together take to receive.
void Placement::set_bytes_left(std::span<const std::pair<const Host*, Bytes>> sources) {
  if (sources.empty()) return void(time_left_in_drains_ = {});
  if (std::exchange(widths_are_stale_, false)) {
    for (const auto& [name, host] : fleet_.hosts()) intakes_.on_declared_link(payload_of(fleet_.link_capacity(host)));
    for (const auto& [name, host] : fleet_.hosts()) recount(host);
  }
  Bytes all;
  Duration longest{};
  for (const auto& [source, bytes] : sources) {
    all += bytes;
    longest = std::max(longest, time_to_send(*source, bytes));
  }
  double racks = 0;
  double links = 0;
  for (const auto& [name, rack] : racks_) {
    racks += rack.hosts > 0 ? rack.width : 0;
    links += rack.links;
  }
  fair_load_ = links > 0 ? all.real() / links : 0;
  const Duration as_measured = intakes_.fleet().known() ? intakes_.fleet().time_for(all) : 0s;
  time_left_in_drains_ = std::max({longest, as_measured, time_for(all, racks)});
}

Bytes Placement::bytes_on_their_way(const Host& host) const {
  Bytes bytes;
  if (host.unsettled.slots == 0) return bytes;
  for (const Vm* vm : host.vms) {
    const cluster::Attempt& attempt = vm->record.attempt();
    if (attempt.destination() != host.name) continue;
    const v1::Progress& progress = reports_.of_migration(attempt.migration()).progress;
    bytes += progress.attempt() == attempt.number() ? std::min(Bytes{progress.left_bytes()}, vm->size) : vm->size;
  }
  return bytes;
}

HoldId Placement::hold(const std::string& vm, const Host& host, const Resources& resources, Bytes incoming,
                       const Host* source) {
  if (const Hold* kept = kept_for({.vm = vm}); kept && kept->host == &host) stop_keeping_room(vm);
  seats_[&host].chosen = racks_[host.spec().rack()].chosen = ++choices_;
  if (source) remember_destination(*source, host);
  return take(vm, {&host, resources, incoming});
}

HoldId Placement::take(const std::string& vm, const Hold& hold) {
  Seat& seat = seats_[hold.host];
  seat.held += hold.resources;
  seat.held_bytes += hold.incoming;
  recount(*hold.host);
  return holds_.emplace(HoldId{vm, ++choices_}, hold).first->first;
}

bool Placement::holds_room_for(const std::string& vm) const {
  const auto first = holds_.lower_bound({vm});
  return first != holds_.end() && first->first.vm == vm;
}

bool Placement::is_free(const HoldId& id) const {
  const auto hold = holds_.find(id);
  const Room* room = hold == holds_.end() ? nullptr : open_.room_on(*hold->second.host);
  return room && (room->free + hold->second.resources).covers(hold->second.resources);
}

Resources Placement::free_on(const Host& host) const {
  const Room* room = open_.room_on(host);
  return room ? room->free : Resources{};
}

Resources Placement::expected_on(const Host& host) const {
  const Room* room = expected_.room_on(host);
  return room ? room->free : free_on(host);
}

void Placement::remember_destination(const Host& source, const Host& host) {
  auto& sent_to = seats_[&source].sent_to;
  if (sent_to.size() == kDestinationsRemembered) sent_to.erase(sent_to.begin());
  sent_to.push_back(&host);
  ++seats_[&source].vms_sent;
}

void Placement::release(const HoldId& id) {
  const auto hold = holds_.extract(id);
  if (!hold) return;
  if (const HoldId* kept = find(kept_, id.vm); kept && *kept == id) kept_.erase(hold.key().vm);
  Seat& seat = seats_[hold.mapped().host];
  seat.held -= hold.mapped().resources;
  seat.held_bytes -= hold.mapped().incoming;
  on_host_load(*hold.mapped().host);
  on_release(hold.key());
}

void Placement::Trial::take(const Host& host, const Resources& resources) {
  const uint64_t host_chosen = placement_.seats_[&host].chosen;
  const uint64_t rack_chosen = placement_.racks_[host.spec().rack()].chosen;
  taken_.push_back({placement_.hold("", host, resources, Bytes{}, nullptr), &host, host_chosen, rack_chosen});
}

Placement::Trial::~Trial() {
  for (; !taken_.empty(); taken_.pop_back()) {
    const Taken& last = taken_.back();
    placement_.seats_[last.host].chosen = last.host_chosen;
    placement_.racks_[last.host->spec().rack()].chosen = last.rack_chosen;
    placement_.release(last.hold);
  }
}

HoldId Placement::keep_room(const Vm& vm, const Host& host) {
  stop_keeping_room(vm.name);
  return kept_[vm.name] = take(vm.name, {&host, vm.resources});
}

void Placement::stop_keeping_room(const std::string& vm) {
  if (const auto kept = kept_.extract(vm)) release(kept.mapped());
}

void Placement::on_migration(const Migration& migration) {
  clearings_ = {};
  if (migration.stored().makes_room_for().empty()) return;
  if (const Host* source = fleet_.host(migration.stored().source())) recount(*source);
}

void Placement::on_host_load(const Host& host) {
  clearings_ = {};
  if (has_counted_all_) recount(host);
}

// While the mirror is first read, a host would be counted again for each of its VMs.
void Placement::on_caught_up() {
  if (std::exchange(has_counted_all_, true)) return;
  for (const auto& [name, host] : fleet_.hosts()) recount(host);
}

void Placement::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision /*revision*/) {
  const bool existed = !before.name().empty();
  const bool has_new_spec =
      vm && before.spec().has_qemu() && Need::to_boot(before.spec()) != Need::to_boot(vm->record.spec());
  if (!existed || !vm || before.id() != vm->record.id() || has_new_spec) {
    if (existed) reserves_.running.remove(Need::to_boot(before.spec()));
    if (vm) reserves_.running.add(Need::to_boot(vm->record.spec()));
  }
  if (!vm) return;
  if (before.running_run() != vm->record.running_run()) clearings_ = {};
  for (auto next = holds_.lower_bound({vm->name}); next != holds_.end() && next->first.vm == vm->name;) {
    const auto& [id, hold] = *next++;
    if (hold.host->vms.contains(vm)) release(HoldId{id});
  }
}

const Placement::Seat* Placement::seat_of(const Host* host) const {
  const auto seat = seats_.find(host);
  return seat == seats_.end() ? nullptr : &seat->second;
}

Placement::Kind& Placement::kind_of(const Host& host, Maintenance maintenance) {
  Offer offer = Offer::of(host);
  offer.maintenance = maintenance;
  const auto [kind, added] = kinds_.try_emplace(std::move(offer));
  if (added) kind->second.offer = &kind->first;
  return kind->second;
}

void Placement::recount(const Host& host) {
  Seat& seat = seats_[&host];
  count(seat, false);
  const Kind* const earlier_kind = seat.kind;
  const std::string earlier_rack = seat.rack;
  const Resources used = fleet_.used_on(host) + seat.held;
  const bool in_service = host.registered() && !host.record.fenced() && !host.record.removed();
  const bool has_new_record = std::exchange(seat.revision, host.revision) != host.revision;
  if (has_new_record) seat.limits = Resources::of(host.spec());
  pool_loads_.count(seat.load, host, pool_label(host.spec()), used, seat.limits);
  // Without this, the hosts that were done first would fill up, since they are destinations for the longest.
  const bool is_filled = host.maintenance == Maintenance::kSettled && PoolLoads::has_its_share(seat.load);
  const Maintenance maintenance = is_filled ? Maintenance::kFilled : host.maintenance;
  if (has_new_record || (seat.kind && seat.kind->offer->maintenance != maintenance))
    seat.kind = in_service ? &kind_of(host, maintenance) : nullptr;
  Resources free = seat.limits - used;
  seat.rack = host.spec().rack();
  seat.cordoned = host.cordoned();
  seat.free_slots = in_service && host.up() && !seat.cordoned ? std::max<int64_t>(free.slots, 0) : 0;
  seat.queued_aside = queued_aside(host, fleet_);
  seat.long_absent &= host.record.unreachable();
  seat.incoming = bytes_on_their_way(host) + seat.held_bytes;
  const Intakes::Declared link{payload_of(fleet_.link_capacity(host)), payload_of(fleet_.host_cap(host))};
  widths_are_stale_ |= intakes_.on_declared_link(link.capacity);
  seat.width = intakes_.host_width(host.name, link);
  seat.rank = {seat.incoming.real() / seat.width, used.slots, seat.chosen, host.name, &seat};
  count(seat, true);
  seat.room = {&host, seat.kind ? seat.kind->offer : nullptr, std::move(free), seat.rank.load, size_class(seat.limits)};
  index_room(seat);
  on_recount(host);
  // A host may register again and again, with another offer or rack each time.
  if (earlier_kind && earlier_kind->hosts + earlier_kind->cordoned == 0) {
    std::erase_if(kinds_, [&](const auto& entry) { return &entry.second == earlier_kind; });
  }
  if (const Rack* left = earlier_rack == seat.rack ? nullptr : find(racks_, earlier_rack); left && left->hosts == 0) {
    racks_.erase(earlier_rack);
    intakes_.forget_rack(earlier_rack);
  }
}

void Placement::index_room(const Seat& seat) {
  const Host& host = *seat.room.host;
  before_room_changes(host);
  const bool up = seat.kind && host.up();
  up && !seat.cordoned ? open_.set(seat.room) : open_.erase(host);
  up&& seat.cordoned ? cordoned_.set(seat.room) : cordoned_.erase(host);
  const Resources arrived = just_arrived(host, fleet_);
  const bool may_change = !up || host.unsettled.slots + seat.held.slots + seat.queued_aside.slots + arrived.slots > 0;
  if (!seat.kind || seat.cordoned || seat.long_absent || !may_change) {
    awaited_.erase(host);
    return expected_.erase(host);
  }
  awaited_.set({&host, seat.room.offer, seat.at_best().free + arrived});
  if (!up) return expected_.erase(host);
  expected_.set({&host, seat.room.offer, seat.room.free + leaving(host) + seat.queued_aside});
}

void Placement::count(const Seat& seat, bool present) {
  if (!seat.kind) return;
  const auto adjust = [present](auto& total, auto amount) { total = present ? total + amount : total - amount; };
  Kind& kind = *seat.kind;
  if (seat.cordoned) return adjust(kind.cordoned, size_t{1});
  adjust(kind.hosts, size_t{1});
  adjust(kind.free_slots, seat.free_slots);
  if (seat.free_slots > 0) {
    auto& hosts = kind.racks[seat.rack];
    present ? void(hosts.insert(seat.rank)) : void(hosts.erase(seat.rank));
    if (hosts.empty()) kind.racks.erase(seat.rack);
  }

  Rack& rack = racks_[seat.rack];
  adjust(rack.hosts, size_t{1});
  adjust(rack.incoming, seat.incoming);
  rack.links = rack.hosts == 0 ? 0 : rack.links + (present ? seat.width : -seat.width);
  const Intakes::Declared uplink{payload_of(fleet_.uplink_capacity(seat.rack)), payload_of(fleet_.rack_cap(seat.rack))};
  rack.width = rack.hosts == 0 ? 1 : intakes_.rack_width(seat.rack, rack.hosts, rack.links, uplink);
  const RackRank before = std::exchange(rack.rank, {rack.incoming.real() / rack.width, rack.chosen, seat.rack});
  for (auto& [offer, each] : kinds_) {
    each.rack_order.erase(before);
    if (each.racks.contains(seat.rack)) each.rack_order.insert(rack.rank);
  }
}

}  // namespace baton::control
