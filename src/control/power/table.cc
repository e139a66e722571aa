// Keeps the rows and their indexes.
#include "control/power/table.h"

#include <fmt/core.h>

#include <ranges>

#include "control/hosts/fenced_runs.h"
#include "control/power/agent_options.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

constexpr int kMostTroublesShown = 100;
constexpr const char* kFromABackup =
    "the store was restored, and its devices may have been corrected since the backup; give the host its devices again";

v1::FencingPolicy with_defaults(const v1::FencingPolicy& set) {
  v1::FencingPolicy policy;
  policy.set_wait_ms(to_ms(1min));
  policy.set_max_cuts(5);
  policy.set_period_ms(to_ms(1h));
  policy.set_reserve_percent(0);
  policy.MergeFrom(set);
  return policy;
}

std::string address_of(const v1::PowerDevice& device) {
  std::string address;
  for (const std::string_view key : kAddressOptions) {
    if (key == "plug" && !is_outlet(device)) continue;
    const auto option = device.options().find(std::string(key));
    if (option != device.options().end()) address += fmt::format(" {}={}", key, option->second);
  }
  return address;
}

bool is_held(const Host& host, const cluster::PowerRecord& record) {
  return record.hold() != v1::HostPower::NONE && host.in_service() && !host.up() &&
         record.absence() == host.record.reachability_changed_at();
}

void add_trouble(google::protobuf::RepeatedPtrField<v1::Fencing::Trouble>& list, const std::string& host,
                 const std::string& why) {
  if (list.size() == kMostTroublesShown) return;
  v1::Fencing::Trouble& trouble = *list.Add();
  trouble.set_host(host);
  trouble.set_why(why);
}

}  // namespace

bool is_outlet(const v1::PowerDevice& device) {
  return device.options().contains("plug") && !is_bmc_agent(device.agent());
}

bool is_trusted(const v1::PowerMethod& method) {
  return std::ranges::any_of(method.devices(), &v1::PowerDevice::trusted);
}

std::string describe(const v1::PowerDevice& device) {
  return device.agent() + address_of(device);
}

std::string describe(const v1::PowerMethod& method) {
  std::string text;
  for (const v1::PowerDevice& device : method.devices()) text += (text.empty() ? "" : " + ") + describe(device);
  return text;
}

PowerTable::PowerTable(Context& context, std::function<void(const Host&)> on_change)
    : context_(context), on_change_(std::move(on_change)), policy_(with_defaults({})) {
  context.fleet.add_listener(*this);
}

const PowerTable::Row& PowerTable::of(const Host& host) const {
  static const Row kNone;
  const auto row = rows_.find(host.name);
  return row == rows_.end() ? kNone : row->second;
}

// An earlier version stored none, and a policy that was never set has no record.
uint64_t PowerTable::generation_of(uint64_t stored, Revision revision) const {
  constexpr uint64_t kAnyEarlier = 1;
  if (stored != 0) return stored;
  const auto restored_at = static_cast<Revision>(context_.store.record().restored_at());
  return restored_at == 0 || revision > restored_at ? context_.store.position().generation() : kAnyEarlier;
}

bool PowerTable::predates_restore(const Row& row) const {
  return !row.record.methods().empty() && row.record.generation() != context_.store.position().generation();
}

bool PowerTable::cut_limit_predates_restore() const {
  return generation_of(fencing_.generation(), fencing_revision_) != context_.store.position().generation();
}

cluster::FencingRecord PowerTable::fencing() const {
  cluster::FencingRecord record = fencing_;
  record.set_generation(generation_of(record.generation(), fencing_revision_));
  return record;
}

std::string PowerTable::first_problem(const Row& row) const {
  if (predates_restore(row)) return kFromABackup;
  for (const v1::PowerMethod& method : row.record.methods()) {
    if (has_failed_check(method)) return method.problem();
  }
  return {};
}

void PowerTable::on_other_record(const std::string& key, const std::string* value, Revision revision) {
  if (!value) return;
  if (key == keys::kFencing && revision > fencing_revision_) {
    fencing_.ParseFromString(*value);
    fencing_revision_ = revision;
    policy_ = with_defaults(fencing_.policy());
  }
  if (!key.starts_with(keys::kPower)) return;
  const std::string name = key.substr(keys::kPower.size());
  Row& row = rows_[name];
  if (revision <= row.revision) return;
  index(name, row, false);
  row.record.ParseFromString(*value);
  row.record.set_generation(generation_of(row.record.generation(), revision));
  row.revision = revision;
  if (const Host* host = context_.fleet.host(name)) on_host(*host);
}

void PowerTable::on_host(const Host& host) {
  machines_.on_host(host);
  const Row& row = of(host);
  if (row.revision == 0) return;
  index(host.name, row, !host.record.removed());
  on_change_(host);
}

void PowerTable::index(const std::string& name, const Row& row, bool present) {
  const auto set = [&](Names& names, bool member) {
    present&& member ? void(names.insert(name)) : void(names.erase(name));
  };
  const Host* host = context_.fleet.host(name);
  const auto awaits_check = [&](const v1::PowerMethod& method) {
    return present && !is_checked(method, *host) && method.problem().empty() && !predates_restore(row);
  };
  set(with_devices_, !row.record.methods().empty());
  set(unchecked_, std::ranges::any_of(row.record.methods(), awaits_check));
  set(failing_, !first_problem(row).empty());
  held_by_reason_.set(v1::HostPower::Hold_Name(row.record.hold()), name, present && is_held(*host, row.record));
  for (const v1::PowerMethod& method : row.record.methods()) {
    for (const v1::PowerDevice& device : method.devices()) hosts_by_address_.set(address_of(device), name, present);
  }
}

bool PowerTable::is_same_machine(const Host& host) const {
  const cluster::PowerRecord& given = of(host).record;
  const cluster::Machine& machine = host.record.machine();
  const auto& cards = given.mac_addresses();
  return given.firmware_uuid() == machine.firmware_uuid() &&
         (cards.empty() || std::ranges::find_first_of(cards, machine.mac_addresses()) != cards.end());
}

bool PowerTable::is_checked(const v1::PowerMethod& method, const Host& host) const {
  return method.checked() && !predates_restore(host) &&
         (!is_trusted(method) || of(host).record.checked_run() == host.record.run());
}

bool PowerTable::has_undated_check(const Host& host) const {
  const cluster::PowerRecord& record = of(host).record;
  const auto would_expire = [](const v1::PowerMethod& method) { return method.checked() && is_trusted(method); };
  return record.checked_run() == 0 && host.in_service() && !predates_restore(host) &&
         std::ranges::any_of(record.methods(), would_expire);
}

std::string PowerTable::doubt_about(const v1::PowerMethod& method, const Host& host) const {
  if (!is_same_machine(host)) return "another machine has taken the host's name; give the host its devices again";
  if (predates_restore(host)) return kFromABackup;
  for (const v1::PowerDevice& device : method.devices()) {
    if (!device.trusted()) {
      if (machines_.has_own_uuid(host)) continue;
      return describe(device) + ": the host has no firmware UUID of its own to compare with. If you are sure of the " +
             "device, mark it as trusted";
    }
    for (const std::string& other : hosts_by_address_[address_of(device)]) {
      if (other != host.name) return fmt::format("{}: host {} has the same device", describe(device), other);
    }
  }
  return {};
}

std::vector<v1::PowerMethod> PowerTable::usable_methods(const Host& host) const {
  std::vector<v1::PowerMethod> usable;
  for (const v1::PowerMethod& method : of(host).record.methods()) {
    if (is_checked(method, host) && doubt_about(method, host).empty()) usable.push_back(method);
  }
  return usable;
}

// Every host beats while the controllers are down, so no more often than the wait needs.
Duration PowerTable::beat_interval() const {
  return std::clamp<Duration>(wait() / 15, 500ms, kLongestBeatInterval);
}

std::vector<uint64_t> PowerTable::recent_cuts() const {
  std::vector<uint64_t> cuts;
  const auto is_recent = [&](uint64_t at) { return context_.clock.since(at) < from_ms(policy_.period_ms()); };
  std::ranges::copy_if(fencing_.cuts(), std::back_inserter(cuts), is_recent);
  return cuts;
}

v1::HostPower PowerTable::view_of(const Host& host) const {
  const cluster::PowerRecord& record = of(host).record;
  v1::HostPower view;
  *view.mutable_methods() = record.methods();
  for (v1::PowerMethod& method : *view.mutable_methods()) {
    method.set_checked(is_checked(method, host) && !(host.up() && method.problem() == kToCheckAgain));
    if (!has_failed_check(method)) method.clear_problem();
    std::string doubt = doubt_about(method, host);
    if (doubt.empty()) continue;
    method.set_checked(false);
    method.set_problem(std::move(doubt));
  }
  view.set_cut_pending(is_cut_pending(host, context_));
  if (!is_held(host, record)) return view;
  view.set_hold(record.hold());
  view.set_why(record.why());
  return view;
}

v1::Fencing PowerTable::summary() const {
  v1::Fencing view;
  *view.mutable_policy() = policy_;
  if (cut_limit_predates_restore()) view.mutable_policy()->set_max_cuts(0);
  view.set_recent_cuts(recent_cuts().size());
  view.set_hosts_with_devices(with_devices_.size());
  view.set_hosts_unchecked(unchecked_.size());
  view.set_hosts_failing_check(failing_.size());
  for (const auto& [reason, hosts] : held_by_reason_.groups()) {
    (*view.mutable_hosts_held())[reason] = hosts.size();
    for (const std::string& host : hosts | std::views::take(kMostTroublesShown))
      add_trouble(*view.mutable_held(), host, rows_.at(host).record.why());
  }
  for (const std::string& host : failing_ | std::views::take(kMostTroublesShown))
    add_trouble(*view.mutable_failing_check(), host, first_problem(rows_.at(host)));
  return view;
}

}  // namespace baton::control
