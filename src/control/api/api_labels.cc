// The API's call on hosts' labels.
#include <fmt/ranges.h>

#include <deque>

#include "control/drain/cordons.h"
#include "control/hosts/labels.h"
#include "control/orders/pending.h"
#include "control/parts.h"
#include "control/requests/etags.h"
#include "control/requests/selectors.h"
#include "control/requests/validation.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

// A call is one transaction, which rewrites each host's record.
constexpr size_t kMostHostsInACall = 1000;
constexpr size_t kMostChangesOfAHost = 64;
constexpr size_t kLongestText = 253;

absl::Status validate_change(const v1::SetHostLabelsRequest& request) {
  const auto invalid = [](const std::string& why) { return absl::InvalidArgumentError(why); };
  Names keys{request.remove().begin(), request.remove().end()};
  for (const auto& [key, value] : request.set()) {
    if (!keys.insert(key).second) return invalid(fmt::format("label '{}' is both set and removed", key));
    if (value.size() > kLongestText) return invalid(fmt::format("a label's value has {} bytes at most", kLongestText));
  }
  if (keys.empty()) return invalid("nothing to change: set or remove a label");
  if (keys.size() > kMostChangesOfAHost)
    return invalid(fmt::format("one call may change {} labels at most", kMostChangesOfAHost));
  for (const std::string& key : keys) {
    if (!key.empty() && key.size() <= kLongestText && key.find('=') == std::string::npos) continue;
    return invalid(fmt::format("'{}' is not a label's key, which has 1 to {} bytes and no '='", key, kLongestText));
  }
  return validate(request.selector());
}

std::string audit_text(const v1::SetHostLabelsRequest& request) {
  Names changes;
  for (const auto& [key, value] : request.set()) changes.insert(fmt::format("{}={}", key, value));
  for (const std::string& key : request.remove()) changes.insert(key + " removed");
  return fmt::format("{}", fmt::join(changes, ", "));
}

// A removal is kept in case the agent declares that label, but only the latest are, so that the record stays small.
cluster::HostRecord relabelled(cluster::HostRecord record, const v1::SetHostLabelsRequest& request) {
  std::deque<std::string> removed{record.labels_removed().begin(), record.labels_removed().end()};
  for (const std::string& key : request.remove()) {
    if (record.mutable_spec()->mutable_labels()->erase(key) > 0) removed.push_back(key);
    record.mutable_labels_set()->erase(key);
  }
  for (const auto& [key, value] : request.set()) {
    std::erase(removed, key);
    (*record.mutable_labels_set())[key] = value;
  }
  while (removed.size() > kMostChangesOfAHost) removed.pop_front();
  record.mutable_labels_removed()->Assign(removed.begin(), removed.end());
  apply_label_changes(record);
  return record;
}

// By name, hosts as they would be after the change. Only their records are filled in.
using Relabelled = std::map<std::string, Host>;

bool would_join(const Host& host, const std::string& name, const Cordon& cordon) {
  const v1::HostSelector& selector = cordon.record.selector();
  if (cordon.hosts.contains(name) || !carries_labels(host, selector)) return false;
  return selector.racks().empty() || std::ranges::count(selector.racks(), host.spec().rack()) > 0;
}

// A cordon by label covers each host that comes to match. So the change must pass the checks of a new cordon.
absl::Status check_cordons(Calls::Write& write, const Relabelled& changed, const absl::StatusOr<Revision>& seen,
                           const Fleet& fleet) {
  for (const auto& entry : fleet.cordons()) {
    const Cordon* cordon = &entry.second;
    if (cordon->record.selector().labels().empty()) continue;
    Names joining;
    for (const auto& [name, host] : changed) {
      if (would_join(host, name, *cordon)) joining.insert(name);
    }
    if (joining.empty()) continue;
    if (absl::Status status = yield_to_later_calls(write, cordons_of(cordon->stored().owner(), joining), seen, fleet);
        !status.ok())
      return status;
    const auto is_left = [&](const auto& each) {
      return each.second.in_service() && !cordon->hosts.contains(each.first) && !joining.contains(each.first);
    };
    if (std::ranges::any_of(fleet.hosts(), is_left)) continue;
    return refused(
        "cordon {0} ({1}) would then cover every host in service, so no VM could move or be recovered; label fewer, or "
        "first lift it with `baton host uncordon --cordon {0}`",
        cordon->name, cordon->stored().reason());
  }
  return absl::OkStatus();
}

absl::StatusOr<Calls::Write> plan_labels(const Context& context, const v1::SetHostLabelsRequest& request) {
  const absl::StatusOr<Names> hosts = select_hosts(request.selector(), context.fleet);
  if (!hosts.ok()) return hosts.status();
  if (hosts->size() > kMostHostsInACall) {
    return absl::InvalidArgumentError(fmt::format("one call may label at most {} hosts, not {}; select fewer at a time",
                                                  kMostHostsInACall, hosts->size()));
  }
  Calls::Write write{.names = {hosts->begin(), hosts->end()}, .detail = audit_text(request)};
  Relabelled changed;
  for (const std::string& name : *hosts) {
    const Host& host = *context.fleet.host(name);
    cluster::HostRecord record = relabelled(host.record, request);
    date_changes(host.record, record, context.clock.now_ms());
    if (record.labels_set().size() > kMostChangesOfAHost) {
      return refused("operators may set {} labels of a host at most; remove some from {}", kMostChangesOfAHost, name);
    }
    swap_in(write.transaction, keys::kHost + name, host.revision, record);
    changed[name].record = record;
  }
  const absl::StatusOr<Revision> seen = revision_seen(request.etag(), context);
  if (absl::Status status = check_cordons(write, changed, seen, context.fleet); !status.ok()) return status;
  const Calls::Subjects subjects{"labels", *hosts};
  write.decides = {subjects};
  return unless_overtaken(std::move(write), subjects, seen, context.fleet);
}

}  // namespace

void Api::set_host_labels(const Caller& caller, v1::SetHostLabelsRequest request,
                          Reply<v1::SetHostLabelsResponse> reply) {
  if (absl::Status status = validate_change(request); !status.ok()) return reply(status);
  const auto answer = [](const auto& names) {
    v1::SetHostLabelsResponse response;
    *response.mutable_hosts() = names;
    return response;
  };
  parts_.calls.change(
      {caller, "SetHostLabels", request}, std::move(reply),
      [this, request] { return plan_labels(parts_.context, request); }, answer,
      [this](const cluster::Receipt& receipt) {
        return awaited_of_labels({receipt.names().begin(), receipt.names().end()}, parts_.context.fleet);
      });
}

}  // namespace baton::control
