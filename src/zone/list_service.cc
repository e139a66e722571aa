// Asks every cell that has more for its next page, and keeps their tokens in the caller's.
#include "zone/list_service.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "cli/zone/zone.h"
#include "security/grpc.h"

namespace baton::zone {
namespace {

using cli::Error;
using cli::Exit;
using Part = v1::ZoneListResponse::Part;
using Stub = cli::Client::Stub;

v1::Page& page_of(v1::Page& page) {
  return page;
}

v1::Page& page_of(auto& request) {
  return *request.mutable_page();
}

// Returns the cell's next token.
std::string fetch(cli::Client& client, const v1::ZoneListRequest& request, const std::string& token, Part& part) {
  const auto call = [&](auto method, auto asked, auto* answer) {
    if (!page_of(asked).token().empty()) throw Error(Exit::kBadInput, "give the token as page_token, not in the page");
    page_of(asked).set_token(token);
    *answer = client.call(method, asked);
    return std::exchange(*answer->mutable_next_page_token(), "");
  };
  client.set_max_age(from_ms(request.max_age_ms()));
  switch (request.list_case()) {
    case v1::ZoneListRequest::kHosts:
      return call(&Stub::ListHosts, request.hosts(), part.mutable_hosts());
    case v1::ZoneListRequest::kRacks:
      return call(&Stub::ListRacks, request.racks(), part.mutable_racks());
    case v1::ZoneListRequest::kVms:
      return call(&Stub::ListVms, request.vms(), part.mutable_vms());
    case v1::ZoneListRequest::kMigrations:
      return call(&Stub::ListMigrations, request.migrations(), part.mutable_migrations());
    case v1::ZoneListRequest::kDrains:
      return call(&Stub::ListDrains, request.drains(), part.mutable_drains());
    case v1::ZoneListRequest::kRollouts:
      return call(&Stub::ListRollouts, request.rollouts(), part.mutable_rollouts());
    case v1::ZoneListRequest::kRolloutHosts:
      return call(&Stub::ListRolloutHosts, request.rollout_hosts(), part.mutable_rollout_hosts());
    case v1::ZoneListRequest::LIST_NOT_SET:
      break;
  }
  throw Error(Exit::kBadInput, "say what to list: set hosts, vms or another of the request's lists");
}

}  // namespace

ListService::ListService(const cli::Cells& cells, const security::Trust* trust) : trust_(trust) {
  for (const auto& [name, cell] : cells) cells_.try_emplace(name, cell.access);
}

grpc::Status ListService::admit(const grpc::ServerContext& context) const {
  if (!trust_) return grpc::Status::OK;
  const auto peer = trust_->track(std::string{security::certificate_of(context.auth_context().get())});
  if (!peer || (peer->identity.role != security::Role::kViewer && peer->identity.role != security::Role::kOperator))
    return {grpc::PERMISSION_DENIED, "this needs a viewer's or an operator's certificate"};
  const std::string objection = trust_->objection_to(*peer);
  return objection.empty() ? grpc::Status::OK : grpc::Status{grpc::UNAUTHENTICATED, objection};
}

v1::ZoneCursor ListService::cursor_of(const v1::ZoneListRequest& request) const {
  v1::ZoneCursor cursor;
  if (request.page_token().empty()) {
    for (const std::string& cell : request.cells()) (*cursor.mutable_tokens())[cell];
    for (const auto& [cell, clients] : cells_) {
      if (request.cells().empty()) (*cursor.mutable_tokens())[cell];
    }
  } else if (std::string bytes; !absl::WebSafeBase64Unescape(request.page_token(), &bytes) ||
                                !cursor.ParseFromString(bytes) || cursor.tokens().empty()) {
    throw Error(Exit::kBadInput, "page_token is not the next_page_token of an answer");
  }
  for (const auto& [cell, token] : cursor.tokens()) {
    if (!cells_.contains(cell)) throw Error(Exit::kBadInput, fmt::format("the zone has no cell named {}", cell));
  }
  return cursor;
}

v1::ZoneListResponse ListService::list(const v1::ZoneListRequest& request) {
  const v1::ZoneCursor cursor = cursor_of(request);
  using Page = std::pair<Part, std::string>;
  std::map<std::string, std::function<Page()>> calls;
  for (const auto& entry : cursor.tokens()) {
    calls[entry.first] = [&] {
      Page page;
      page.first.set_cell(entry.first);
      cells_.at(entry.first).call([&](cli::Client& client) {
        page.second = fetch(client, request, entry.second, page.first);
      });
      return page;
    };
  }
  cli::Gathered<Page> found = cli::gather_all(calls);
  // A cell that had more to list may have been restored since.
  for (const auto& [cell, token] : cursor.tokens()) {
    if (!token.empty() && !found.answers.contains(cell)) found.missing.try_emplace(cell, found.not_found);
  }
  if (request.require_all() && !found.missing.empty()) throw Error(Exit::kUnreachable, cli::describe(found.missing));
  // Later on, the list is worth ending even if the last cell has just fallen silent.
  if (request.page_token().empty()) found = std::move(found).require_some();

  v1::ZoneListResponse response;
  v1::ZoneCursor next;
  for (auto& [cell, page] : found.answers) {
    *response.add_parts() = std::move(page.first);
    if (!page.second.empty()) (*next.mutable_tokens())[cell] = page.second;
  }
  *next.mutable_missing_cells() = cursor.missing_cells();
  next.mutable_missing_cells()->insert(found.missing.begin(), found.missing.end());
  *response.mutable_missing_cells() = next.missing_cells();
  if (!next.tokens().empty()) response.set_next_page_token(absl::WebSafeBase64Escape(next.SerializeAsString()));
  return response;
}

grpc::Status ListService::List(grpc::ServerContext* context, const v1::ZoneListRequest* request,
                               v1::ZoneListResponse* response) try {
  grpc::Status admitted = admit(*context);
  if (admitted.ok()) *response = list(*request);
  return admitted;
} catch (const Error& error) {
  if (error.exit() == Exit::kBadInput) return {grpc::INVALID_ARGUMENT, error.what()};
  return {error.exit() == Exit::kNotFound ? grpc::NOT_FOUND : grpc::UNAVAILABLE, error.what()};
}

}  // namespace baton::zone
