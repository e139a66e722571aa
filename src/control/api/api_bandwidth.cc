// The API's calls on the capacities and caps of links and uplinks.
#include "control/bandwidth/bandwidth.h"
#include "control/parts.h"
#include "control/requests/etags.h"
#include "control/requests/paging.h"
#include "control/requests/selectors.h"
#include "control/requests/validation.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

// A call is one transaction, and this many records keep it near 1 MiB, which any etcd accepts.
constexpr size_t kMostRecordsInACall = 5000;

// Merges `change` into the record of each name.
absl::StatusOr<Calls::Write> plan_bandwidth(const std::string& key_prefix, const BandwidthTable& table,
                                            const Names& names, const v1::Bandwidth& change,
                                            const absl::StatusOr<Revision>& seen) {
  if (!seen.ok()) return seen.status();
  if (names.size() > kMostRecordsInACall) {
    return absl::InvalidArgumentError(fmt::format(
        "one call may change at most {} links, not {}; select fewer at a time", kMostRecordsInACall, names.size()));
  }
  Calls::Write write{.names = {names.begin(), names.end()}, .detail = audit_text(change)};
  for (const std::string& name : names) {
    const StoredBandwidth* stored = find(table, name);
    if (stored && stored->revision > *seen) return has_changed("the bandwidth of", name);
    v1::Bandwidth record = stored ? stored->record : v1::Bandwidth{};
    record.MergeFrom(change);
    record.DiscardUnknownFields();
    swap_in(write.transaction, key_prefix + name, stored ? stored->revision : 0, record);
  }
  return write;
}

absl::StatusOr<Calls::Write> plan_links(const Context& context, const v1::SetHostBandwidthRequest& request) {
  const Fleet& fleet = context.fleet;
  const absl::StatusOr<Names> hosts = select_hosts(request.selector(), fleet);
  if (!hosts.ok()) return hosts.status();
  return plan_bandwidth(keys::kLink, fleet.links(), *hosts, request.bandwidth(),
                        revision_seen(request.etag(), context));
}

absl::StatusOr<Calls::Write> plan_uplinks(const Context& context, const v1::SetRackBandwidthRequest& request) {
  const Fleet& fleet = context.fleet;
  for (const std::string& rack : request.racks()) {
    if (fleet.hosts_in_rack(rack).empty()) return not_found("rack", rack);
  }
  const Names racks{request.racks().begin(), request.racks().end()};
  return plan_bandwidth(keys::kUplink, fleet.uplinks(), racks, request.bandwidth(),
                        revision_seen(request.etag(), context));
}

v1::SetBandwidthResponse response_naming(const google::protobuf::RepeatedPtrField<std::string>& names) {
  v1::SetBandwidthResponse response;
  *response.mutable_names() = names;
  return response;
}

}  // namespace

void Api::set_host_bandwidth(const Caller& caller, v1::SetHostBandwidthRequest request,
                             Reply<v1::SetBandwidthResponse> reply) {
  absl::Status status = validate(request.selector());
  status.Update(validate(request.bandwidth()));
  if (!status.ok()) return reply(status);
  parts_.calls.change(
      {caller, "SetHostBandwidth", request}, std::move(reply),
      [this, request] { return plan_links(parts_.context, request); }, response_naming);
}

void Api::set_rack_bandwidth(const Caller& caller, v1::SetRackBandwidthRequest request,
                             Reply<v1::SetBandwidthResponse> reply) {
  if (request.racks().empty()) return reply(absl::InvalidArgumentError("`racks` is empty; name at least one"));
  if (absl::Status status = validate(request.bandwidth()); !status.ok()) return reply(status);
  parts_.calls.change(
      {caller, "SetRackBandwidth", request}, std::move(reply),
      [this, request] { return plan_uplinks(parts_.context, request); }, response_naming);
}

void Api::list_racks(v1::ListRacksRequest request, Reply<v1::ListRacksResponse> reply) {
  parts_.calls.read(std::move(reply), [this, request] {
    const Fleet& fleet = parts_.context.fleet;
    v1::ListRacksResponse response;
    response.set_next_page_token(fill_page(fleet.racks(), request.page(), [&](const std::string& name) {
      v1::Rack& rack = *response.add_racks();
      rack.set_name(name);
      rack.set_hosts(fleet.hosts_in_rack(name).size());
      *rack.mutable_uplink() = bandwidth_of(fleet.uplink_capacity(name), fleet.rack_cap(name));
      return true;
    }));
    return response;
  });
}

}  // namespace baton::control
