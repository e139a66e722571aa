// The API's calls on power devices and the fencing policy.
#include <fmt/ranges.h>
#include <google/protobuf/util/message_differencer.h>

#include "control/parts.h"
#include "control/power/agent_flags.h"
#include "control/power/agent_options.h"
#include "control/power/refused_agents.h"
#include "control/requests/checks.h"
#include "control/requests/etags.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

constexpr int kMostHostsInACall = 1000;
constexpr int kMostMethods = 4;
constexpr int kMostDevicesOfAMethod = 4;
constexpr int kMostCuts = 1000;

void check(const v1::PowerDevice& device, Checks& checks) {
  checks.that(is_agent_name(device.agent()), "a device's agent must be a name such as fence_ipmilan, with no path");
  const std::string objection =
      objection_to_agent(device.agent(), device.options().contains("plug") ? device.options().at("plug") : "");
  checks.that(objection.empty(), objection);
  // No message quotes a value, or a key that is not a word: either may be a password in the wrong place.
  for (const auto& [key, value] : device.options()) {
    checks.that(std::ranges::count(kSecretOptions, key) == 0,
                fmt::format("{} belongs in a credentials file on the controllers, not among a device's options", key));
    checks.that(is_device_option(key), fmt::format("a device may have only these options: {}, {}",
                                                   fmt::join(kAddressOptions, ", "), fmt::join(kOtherOptions, ", ")));
    checks.that(is_plain_value(value), fmt::format("the value of {} must be 1 to 128 letters, digits or ._-:/@[], and "
                                                   "may not begin with '-'",
                                                   key));
  }
  const std::string problem = problem_with_flags(device.options());
  checks.that(problem.empty(), problem);
  checks.that(device.options().contains("ip"), "a device needs the option ip");
  checks.that(device.credentials().empty() || is_valid_name(device.credentials()),
              "credentials must be the name of a file in the controllers' --fence-credentials, with no path");
  const bool is_redfish = device.agent() == kRedfishAgent;
  checks.that(!is_redfish || (device.options().contains("systems_uri") && device.options().at("systems_uri")[0] == '/'),
              "fence_redfish needs systems_uri, such as /redfish/v1/Systems/1, since a BMC may have several systems");
  checks.that(is_outlet(device) || !device.options().contains("plug"),
              "only an outlet has the option plug, and this agent drives a BMC");
  checks.that(is_redfish || device.agent() == kIpmiAgent || device.trusted(),
              "only the devices of fence_ipmilan and fence_redfish can say whose they are. Make sure of this one's "
              "cabling, and mark it as trusted");
}

absl::Status validate_devices(const v1::SetPowerDevicesRequest& request) {
  Checks checks;
  checks.within("the number of hosts", request.hosts_size(), 1, kMostHostsInACall);
  Names names;
  for (const auto& host : request.hosts()) {
    checks.name("host", host.name());
    checks.that(names.insert(host.name()).second, fmt::format("host {} is named twice", host.name()));
    checks.within("the number of a host's methods", host.methods_size(), 0, kMostMethods);
    Names devices;
    for (const v1::PowerMethod& method : host.methods()) {
      checks.within("the number of a method's devices", method.devices_size(), 1, kMostDevicesOfAMethod);
      if (!checks.status().ok()) return checks.status();
      for (const v1::PowerDevice& device : method.devices()) {
        check(device, checks);
        checks.that(devices.insert(describe(device)).second, fmt::format("host {} has one device twice", host.name()));
      }
    }
  }
  return checks.status();
}

// A method that the host already has stays in use until it is checked again, which for a whole fleet takes minutes.
cluster::PowerRecord with_methods(const v1::SetPowerDevicesRequest::Host& given, const Host& host,
                                  const PowerTable& table, uint64_t generation) {
  cluster::PowerRecord record;
  record.set_generation(generation);
  // Only checks that hold for this run are kept.
  record.set_checked_run(host.record.run());
  record.set_read_off_in(table.of(host).record.read_off_in());
  record.set_firmware_uuid(host.record.machine().firmware_uuid());
  *record.mutable_mac_addresses() = host.record.machine().mac_addresses();
  for (const v1::PowerMethod& wanted : given.methods()) {
    const auto is_checked = [&](const v1::PowerMethod& had) {
      const auto same = [](const auto& left, const auto& right) {
        return google::protobuf::util::MessageDifferencer::Equals(left, right);
      };
      return table.is_checked(had, host) && !has_failed_check(had) &&
             std::ranges::equal(had.devices(), wanted.devices(), same);
    };
    v1::PowerMethod& method = *record.add_methods();
    *method.mutable_devices() = wanted.devices();
    method.set_checked(table.is_same_machine(host) && std::ranges::any_of(table.of(host).record.methods(), is_checked));
    if (method.checked() && host.up()) method.set_problem(kToCheckAgain);
  }
  return record;
}

absl::StatusOr<Calls::Write> plan_devices(const Parts& parts, const v1::SetPowerDevicesRequest& request) {
  const Context& context = parts.context;
  const PowerTable& table = parts.power.table;
  Calls::Write write;
  for (const auto& given : request.hosts()) {
    const Host* host = context.fleet.host(given.name());
    if (!host) return not_found("host", given.name());
    if (host->record.removed() && !given.methods().empty())
      return refused("host {} has been removed; give it devices once it has joined again", host->name);
    write.names.push_back(host->name);
    swap_in(write.transaction, keys::kPower + host->name, table.of(*host).revision,
            with_methods(given, *host, table, context.store.position().generation()));
  }
  const Calls::Subjects subjects{"power devices", {write.names.begin(), write.names.end()}};
  write.decides = {subjects};
  return unless_overtaken(std::move(write), subjects, revision_seen(request.etag(), context), context.fleet);
}

absl::Status validate_policy(const v1::FencingPolicy& policy) {
  Checks checks;
  checks.that(policy.ByteSizeLong() > 0, "give at least one setting to change");
  const auto within = [&](const char* field, uint64_t ms, Duration most) {
    checks.within(field, static_cast<double>(ms), 1000, static_cast<double>(to_ms(most)));
  };
  if (policy.has_wait_ms()) within("wait_ms", policy.wait_ms(), 24h);
  if (policy.has_period_ms()) within("period_ms", policy.period_ms(), 7 * 24h);
  checks.within("max_cuts", policy.max_cuts(), 0, kMostCuts);
  checks.within("reserve_percent", policy.reserve_percent(), 0, 99);
  return checks.status();
}

absl::StatusOr<Calls::Write> plan_policy(const Parts& parts, const v1::SetFencingRequest& request) {
  cluster::FencingRecord record = parts.power.table.fencing();
  record.mutable_policy()->MergeFrom(request.policy());
  if (request.policy().has_max_cuts()) record.set_generation(parts.context.store.position().generation());
  const Calls::Subjects subject{"fencing policy"};
  Calls::Write write{.names = {"policy"}, .detail = request.policy().ShortDebugString(), .decides = {subject}};
  swap_in(write.transaction, keys::kFencing, parts.power.table.fencing_revision(), record);
  return unless_overtaken(std::move(write), subject, revision_seen(request.etag(), parts.context), parts.context.fleet);
}

}  // namespace

void Api::set_power_devices(const Caller& caller, v1::SetPowerDevicesRequest request,
                            Reply<v1::SetPowerDevicesResponse> reply) {
  if (absl::Status status = validate_devices(request); !status.ok()) return reply(status);
  parts_.calls.change(
      {caller, "SetPowerDevices", request}, std::move(reply), [this, request] { return plan_devices(parts_, request); },
      [](const auto& names) {
        v1::SetPowerDevicesResponse response;
        *response.mutable_hosts() = names;
        return response;
      });
}

void Api::get_fencing(v1::GetRequest /*request*/, Reply<v1::Fencing> reply) {
  parts_.calls.read(std::move(reply), [this] { return parts_.power.table.summary(); });
}

void Api::set_fencing(const Caller& caller, v1::SetFencingRequest request, Reply<v1::Fencing> reply) {
  if (absl::Status status = validate_policy(request.policy()); !status.ok()) return reply(status);
  parts_.calls.change(
      {caller, "SetFencing", request}, std::move(reply), [this, request] { return plan_policy(parts_, request); },
      [this](const auto& /*names*/) { return parts_.power.table.summary(); });
}

}  // namespace baton::control
