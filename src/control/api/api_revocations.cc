// The API's calls on revoked certificates. Every controller learns of a revocation through its mirror of the store.
#include "control/parts.h"
#include "control/requests/etags.h"
#include "control/requests/paging.h"
#include "control/revocations/names.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

// Every host is sent those of hosts and controllers whenever it attaches.
constexpr size_t kMostRevocations = 1000;

absl::Status validate_revocation(const std::string& name) {
  const std::string problem = problem_with_revocation(name);
  return problem.empty() ? absl::OkStatus() : absl::InvalidArgumentError(problem);
}

absl::StatusOr<Calls::Write> plan_revoke(const Context& context, const Caller& caller,
                                         const v1::RevokeCertificateRequest& request, const Names& in_use) {
  const auto& revocations = context.fleet.revocations();
  const auto is_revoked = [&](const std::string& name) { return revocations.contains(name); };
  if (std::ranges::any_of(in_use, is_revoked)) {
    return refused("your certificate, or this controller's, has been revoked; use another");
  }
  if (in_use.contains(request.name())) {
    return refused(
        "revoking {} would lock you or this controller out; make the call with another certificate, or at "
        "another controller",
        request.name());
  }
  Calls::Write write{.names = {request.name()}};
  // Another host's list could lift one that came from a host, so that becomes the operator's own.
  const Revocation* present = find(revocations, request.name());
  if (present && !came_from_a_host(*present)) {
    // Written again as it is, so that a lift from before this call is refused.
    swap_in(write.transaction, keys::kRevocation + request.name(), present->revision, present->record);
    return write;
  }
  if (!present && revocations.size() >= kMostRevocations) {
    return refused("there are already {} revocations; lift those of expired certificates, or replace the authority",
                   kMostRevocations);
  }
  // Two operators who revoke each other at the same moment must not both succeed.
  for (const auto& name : in_use) write.transaction.conditions.push_back({.key = keys::kRevocation + name});
  v1::Revocation record;
  record.set_name(request.name());
  record.set_reason(request.reason());
  record.set_revoked_by(caller.value);
  // The time tells it from other revocations of that name. Other hosts' lists may have the one that it replaces, either
  // as revoked or as lifted, so that one ends here.
  record.set_revoked_at(context.wall_ms());
  if (present) {
    record.set_revoked_at(std::max(record.revoked_at(), present->record.revoked_at() + 1));
    write.transaction.puts.push_back({keys::kLifted + revocation_line(present->record), "lifted"});
  }
  swap_in(write.transaction, keys::kRevocation + request.name(), present ? present->revision : 0, record);
  return unless_overtaken(std::move(write), {"revocation " + request.name()}, revision_seen(request.etag(), context),
                          context.fleet);
}

absl::StatusOr<Calls::Write> plan_lift(const Context& context, const v1::ChangeRequest& request) {
  const std::string& name = request.name();
  const Revocation* revocation = find(context.fleet.revocations(), name);
  if (!revocation) return absl::NotFoundError(fmt::format("{} is not revoked; see `baton revocation list`", name));
  const absl::StatusOr<Revision> seen = revision_seen(request.etag(), context);
  if (!seen.ok() || revocation->revision > *seen) return has_changed("the revocation of", name);
  const std::string key = keys::kRevocation + name;
  return Calls::Write{.transaction = {.conditions = {{.key = key, .revision = revocation->revision}},
                                      .puts = {{keys::kLifted + revocation_line(revocation->record), "lifted"}},
                                      .erases = {{key}}},
                      .names = {name},
                      .decides = {Calls::Subjects{"revocation " + name}}};
}

// Only its name, once it has been lifted.
v1::Revocation revocation_named(const Fleet& fleet, const std::string& name) {
  if (const Revocation* revocation = find(fleet.revocations(), name)) return revocation->record;
  v1::Revocation lifted;
  lifted.set_name(name);
  return lifted;
}

Reply<v1::Revocation> once_saved(KeptRevocations& kept, Reply<v1::Revocation> reply) {
  return [&kept, reply = std::move(reply)](const absl::StatusOr<v1::Revocation>& result) {
    if (!result.ok()) return reply(result);
    kept.when_saved([reply, result](const absl::Status& saved) { saved.ok() ? reply(result) : reply(saved); });
  };
}

}  // namespace

void Api::revoke_certificate(const Caller& caller, const Names& in_use, v1::RevokeCertificateRequest request,
                             Reply<v1::Revocation> reply) {
  if (absl::Status status = validate_revocation(request.name()); !status.ok()) return reply(status);
  parts_.calls.change(
      {caller, "RevokeCertificate", request}, once_saved(parts_.revocations, std::move(reply)),
      [this, caller, request, in_use] { return plan_revoke(parts_.context, caller, request, in_use); },
      [this](const auto& names) { return revocation_named(parts_.context.fleet, names[0]); });
}

void Api::lift_revocation(const Caller& caller, v1::ChangeRequest request, Reply<v1::Revocation> reply) {
  // An earlier version took some names that can match no certificate.
  const bool exists = parts_.context.fleet.revocations().contains(request.name());
  if (absl::Status status = validate_revocation(request.name()); !exists && !status.ok()) return reply(status);
  parts_.calls.change(
      {caller, "LiftRevocation", request}, once_saved(parts_.revocations, std::move(reply)),
      [this, request] { return plan_lift(parts_.context, request); },
      [this](const auto& names) { return revocation_named(parts_.context.fleet, names[0]); });
}

void Api::list_revocations(v1::Page page, Reply<v1::ListRevocationsResponse> reply) {
  parts_.calls.read(std::move(reply), [this, page] {
    const auto& revocations = parts_.context.fleet.revocations();
    v1::ListRevocationsResponse response;
    response.set_next_page_token(fill_page(revocations, page, [&](const std::string& name) {
      *response.add_revocations() = revocations.at(name).record;
      return true;
    }));
    return response;
  });
}

}  // namespace baton::control
