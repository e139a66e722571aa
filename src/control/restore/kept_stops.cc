// A store that has been rolled back looks current until a host proves otherwise, so only a later record ends a stop.
#include "control/restore/kept_stops.h"

#include "control/state/canonical_bytes.h"
#include "migration/ownership/generations.h"

namespace baton::control {
namespace {

// Every controller writes these just after a restore, when every host is reporting too.
constexpr size_t kMostWritesInFlight = 16;
constexpr Duration kRetryAfter = 100ms;

}  // namespace

KeptStops::KeptStops(Context& context, KeptFile* file)
    : context_(context),
      copy_(context, file, "stops_not_saved", [this] { return kept_.SerializeAsString(); }),
      alarm_(context.timers, [this] { tell_store(); }) {
  if (!kept_.ParseFromString(context.options.kept_stops)) kept_.Clear();
  context.fleet.add_listener(*this);
}

bool KeptStops::add_to(cluster::VmRecord& record) const {
  const auto stop = kept_.stops().find(record.name());
  return stop != kept_.stops().end() && stop->second.vm_id() == record.id() &&
         migration::add_later_stop(record, stop->second.guest());
}

void KeptStops::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision /*revision*/) {
  if (has_read_store_ && follow(vm ? vm->name : before.name(), vm)) copy_.on_change();
}

void KeptStops::on_caught_up() {
  if (has_read_store_ || !context_.fleet.ready()) return;
  has_read_store_ = true;
  Names gone;
  for (const auto& stop : kept_.stops()) {
    if (!context_.fleet.vm(stop.first)) gone.insert(stop.first);
  }
  bool changed = false;
  for (const std::string& name : gone) changed |= follow(name, nullptr);
  for (const auto& [name, vm] : context_.fleet.vms()) changed |= follow(name, &vm);
  if (changed) copy_.on_change();
}

bool KeptStops::follow(const std::string& name, const Vm* vm) {
  auto& stops = *kept_.mutable_stops();
  if (!vm) return stops.erase(name) > 0;
  const auto kept = stops.find(name);
  const bool is_kept = kept != stops.end() && kept->second.vm_id() == vm->record.id();
  if (!context_.is_current(vm->record)) {
    if (is_kept && to_tell_.insert(name).second) alarm_.ring_soon();
    return false;
  }
  if (is_kept && migration::may_lack_stop(vm->record, kept->second.guest())) return false;
  const std::optional<cluster::BackedUpGuest> stop = migration::stop_in(vm->record);
  if (!stop) return stops.erase(name) > 0;
  if (is_kept && same(*stop, kept->second.guest())) return false;
  stops[name].set_vm_id(vm->record.id());
  *stops[name].mutable_guest() = *stop;
  return true;
}

void KeptStops::tell_store() {
  while (!to_tell_.empty() && writes_in_flight_ < kMostWritesInFlight) {
    const Vm* vm = context_.fleet.vm(to_tell_.extract(to_tell_.begin()).value());
    if (!vm || context_.is_current(vm->record)) continue;
    cluster::VmRecord record = vm->record;
    if (!add_to(record)) continue;
    store::Transaction transaction;
    swap_in(transaction, vm->record, vm->revision, record);
    ++writes_in_flight_;
    context_.commit(std::move(transaction), [this, name = vm->name](const store::Outcome& outcome) {
      --writes_in_flight_;
      if (!committed(outcome)) to_tell_.insert(name);
      committed(outcome) ? alarm_.ring_soon() : alarm_.ring_within(kRetryAfter);
    });
  }
}

}  // namespace baton::control
