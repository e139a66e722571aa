// Indexes the hosts by their machines' identifiers.
#include "control/power/machines.h"

#include <fmt/core.h>

namespace baton::control {
namespace {

size_t hash_of(const std::string& identifier) {
  return identifier.empty() ? 0 : std::hash<std::string>{}(identifier);
}

// For two that have an identifier in common. Several hosts may run side by side on one kernel, as in a trial cluster.
bool can_be_told_apart(const cluster::Machine& one, const cluster::Machine& other) {
  if (one.boot_id() == other.boot_id() && one.lock_id() != other.lock_id()) return true;
  const auto& cards = one.mac_addresses();
  const bool have_uuids = !one.firmware_uuid().empty() && !other.firmware_uuid().empty();
  const bool have_cards = !cards.empty() && !other.mac_addresses().empty();
  return (have_uuids && one.firmware_uuid() != other.firmware_uuid()) ||
         (have_cards && std::ranges::find_first_of(cards, other.mac_addresses()) == cards.end());
}

}  // namespace

Machines::Marks Machines::marks_of(const Host& host) {
  return host.record.removed() ? Marks{} : marks_of(host.record.machine());
}

Machines::Marks Machines::marks_of(const cluster::Machine& machine) {
  return {.uuid = hash_of(machine.firmware_uuid()),
          .first_card = machine.mac_addresses().empty() ? 0 : hash_of(machine.mac_addresses(0)),
          .locks = machine.lock_id() == 0 ? 0 : hash_of(fmt::format("{} {}", machine.boot_id(), machine.lock_id()))};
}

void Machines::on_host(const Host& host) {
  const Marks marks = marks_of(host);
  const Marks before = std::exchange(marks_[&host], marks);
  if (marks == before) return;
  for (const size_t mark : {before.uuid, before.first_card, before.locks}) {
    const auto hosts = hosts_by_mark_.find(mark);
    if (hosts == hosts_by_mark_.end()) continue;
    hosts->second.erase(&host);
    if (hosts->second.empty()) hosts_by_mark_.erase(hosts);
  }
  for (const size_t mark : {marks.uuid, marks.first_card, marks.locks}) {
    if (mark != 0) hosts_by_mark_[mark].insert(&host);
  }
}

const Machines::Hosts& Machines::hosts_with(size_t mark) const {
  static const Hosts kNone;
  const auto hosts = hosts_by_mark_.find(mark);
  return hosts == hosts_by_mark_.end() ? kNone : hosts->second;
}

bool Machines::has_own_uuid(const Host& host) const {
  return hosts_with(marks_of(host).uuid).size() == 1;
}

const Host* Machines::later_name_of(const Host& host) const {
  const Marks marks = marks_of(host);
  // With no card to tell them apart, many hosts of one UUID are a vendor's boards, and not one machine's names.
  const bool uuid_tells = hosts_with(marks.uuid).size() == 2;
  const Host* found = nullptr;
  for (const size_t mark : {marks.locks, marks.first_card, uuid_tells ? marks.uuid : 0}) {
    for (const Host* other : hosts_with(mark)) {
      const bool is_later =
          other->up() || other->record.reachability_changed_at() > host.record.reachability_changed_at();
      if (is_later && other->in_service() && !can_be_told_apart(host.record.machine(), other->record.machine()))
        found = found && !other->up() ? found : other;
    }
  }
  return found;
}

std::optional<const Host*> Machines::latest_with(size_t mark, const cluster::Machine& machine) const {
  const Host* latest = nullptr;
  for (const Host* host : hosts_with(mark)) {
    const cluster::Machine& known = host->record.machine();
    if (can_be_told_apart(machine, known)) continue;
    if (latest && can_be_told_apart(latest->record.machine(), known)) return nullptr;
    const auto heard = [](const Host* each) { return std::pair{each->up(), each->record.reachability_changed_at()}; };
    if (!latest || heard(host) > heard(latest)) latest = host;
  }
  return latest ? std::optional{latest} : std::nullopt;
}

const Host* Machines::latest_name_of(const cluster::Machine& machine) const {
  const Marks marks = marks_of(machine);
  // Not by its UUID, which a new machine may share with an old one.
  for (const size_t mark : {marks.locks, marks.first_card}) {
    if (const auto latest = latest_with(mark, machine)) return *latest;
  }
  return nullptr;
}

// Its locks always find the host itself, so they do not end the search.
const Host* Machines::present_name_of(const Host& host) const {
  const Marks marks = marks_of(host.record.machine());
  for (const size_t mark : {marks.locks, marks.first_card}) {
    const Host* latest = latest_with(mark, host.record.machine()).value_or(nullptr);
    if (latest && latest->up()) return latest;
  }
  return nullptr;
}

}  // namespace baton::control
