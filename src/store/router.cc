// Probes each member, and replaces a connection that has gone silent.
#include "store/router.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "base/log.h"
#include "security/grpc.h"
#include "security/trust.h"
#include "store/quota.h"

namespace baton::store {
namespace {

constexpr Duration kProbeTimeout = 1500ms;
// Longer than an election. Followers that still name a leader after this can reach it, though we cannot.
constexpr Duration kDetourAfter = 1s;
// Stands for a leader that a member is known to have, but has not named.
constexpr uint64_t kUnnamedLeader = UINT64_MAX;
constexpr Duration kComplainAfter = 2s;
constexpr Duration kComplainEvery = 10s;

// Each costs a handshake.
constexpr Duration kCheckCertificateEvery = 1min;
constexpr Duration kCheckCertificateTimeout = 10s;

bool timed_out(const grpc::Status& status) {
  return status.error_code() == grpc::StatusCode::DEADLINE_EXCEEDED;
}

// Some of etcd's maintenance calls pass the error on with no code.
bool is_denial(const grpc::Status& status) {
  return status.error_code() == grpc::StatusCode::PERMISSION_DENIED ||
         status.error_message().ends_with("permission denied");
}

}  // namespace

Router::Router(Calls& calls, const Keyspace& keyspace, const std::vector<std::string>& addresses,
               std::string server_name, std::shared_ptr<grpc::ChannelCredentials> credentials,
               std::function<void()> on_new_route)
    : calls_(calls),
      keyspace_(keyspace),
      server_name_(std::move(server_name)),
      credentials_(std::move(credentials)),
      on_new_route_(std::move(on_new_route)) {
  for (const std::string& address : addresses) members_.push_back({.address = address, .connection = connect(address)});
}

std::shared_ptr<Router::Connection> Router::connect(const std::string& address) const {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetMaxReceiveMessageSize(-1);
  const auto channel = security::connect(address, server_name_, credentials_, arguments);
  return std::make_shared<Connection>(Connection{channel, etcdserverpb::KV::NewStub(channel),
                                                 etcdserverpb::Watch::NewStub(channel),
                                                 etcdserverpb::Maintenance::NewStub(channel)});
}

void Router::check_connection() {
  if (!route_ || members_[route_->member].connection->channel->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_READY)
    return;
  // Or it would be taken for a member that is only slow, and keep the route.
  members_[route_->member].spare = nullptr;
  on_unavailable("the connection was lost");
}

void Router::reconnect(const std::string& why) {
  for (Member& member : members_) member = {.address = member.address, .connection = connect(member.address)};
  reroute(why);
}

void Router::probe() {
  check_connection();
  for (Member& member : members_) {
    probe(member, member.connection);
    if (member.spare) probe(member, member.spare);
  }
  log_if_unreachable(Time::clock::now());
}

void Router::log_if_unreachable(Time now) {
  if (route_) return complain_at_.reset();
  if (!complain_at_) complain_at_ = now + kComplainAfter;
  if (now < *complain_at_) return;
  complain_at_ = now + kComplainEvery;
  std::string errors;
  for (const Member& member : members_) {
    absl::StrAppend(&errors, errors.empty() ? "" : "; ", member.address, ": ",
                    member.error.empty() ? "it knows no leader" : member.error);
  }
  log::error("cannot reach the store. Check that its members run, and that --store and its certificates are right",
             {{"members", errors}});
}

void Router::probe(Member& member, const std::shared_ptr<Connection>& connection) {
  if (std::exchange(connection->probing, true)) return;
  if (member.denies_status) return probe_by_reading(member, connection);
  calls_.unary(*connection->maintenance, &etcdserverpb::Maintenance::Stub::AsyncStatus, {}, kProbeTimeout,
               [this, &member, connection](const grpc::Status& status, const etcdserverpb::StatusResponse& response) {
                 if (!keyspace_.shared() || !is_denial(status)) return on_probed(member, connection, status, response);
                 member.denies_status = true;
                 probe_by_reading(member, connection);
               });
}

// A member answers this only with a leader. While the store is full, it has a put that is never made, and that etcd
// refuses until there is room.
void Router::probe_by_reading(Member& member, const std::shared_ptr<Connection>& connection) {
  const bool tries_put = at_quota_ && route_ && connection == members_[route_->member].connection;
  etcdserverpb::TxnRequest request;
  request.add_success()->mutable_request_range()->set_key(keyspace_.counter());
  if (tries_put) request.add_failure()->mutable_request_put()->set_key(keyspace_.counter());
  calls_.unary(*connection->kv, &etcdserverpb::KV::Stub::AsyncTxn, request, kProbeTimeout,
               [=, this, &member](const grpc::Status& status, const etcdserverpb::TxnResponse& read) {
                 connection->probing = false;
                 if (is_refusal_for_space(status)) return;
                 if (tries_put && status.ok()) set_at_quota(false);
                 etcdserverpb::StatusResponse response;
                 *response.mutable_header() = read.header();
                 response.set_raftterm(read.header().raft_term());
                 if (status.ok()) response.set_leader(kUnnamedLeader);
                 on_probed(member, connection, status, response);
               });
}

void Router::on_probed(Member& member, const std::shared_ptr<Connection>& connection, const grpc::Status& status,
                       const etcdserverpb::StatusResponse& response) {
  connection->probing = false;
  if (connection == member.spare) on_spare_status(member, status);
  if (connection == member.connection) on_status(member, status, response);
}

void Router::set_at_quota(bool at_quota) {
  if (!std::exchange(at_quota_, at_quota) && at_quota) log::error("the store has reached its quota");
}

std::optional<std::chrono::system_clock::time_point> Router::certificate_expiry() {
  std::optional<std::chrono::system_clock::time_point> first;
  for (Member& member : members_) {
    if (member.id != 0 && Time::clock::now() >= member.check_certificate_at) check_certificate(member);
    if (member.certificate_expiry && (!first || member.certificate_expiry < first)) first = member.certificate_expiry;
  }
  return first;
}

// On a new connection, since the one in use may be older than the member's certificate.
void Router::check_certificate(Member& member) {
  member.check_certificate_at = Time::clock::now() + kCheckCertificateEvery;
  const auto connection = connect(member.address);
  const auto call = std::make_shared<Calls::Handle>();
  *call = calls_.unary(*connection->maintenance, &etcdserverpb::Maintenance::Stub::AsyncStatus, {},
                       kCheckCertificateTimeout, [&member, connection, call](const grpc::Status& status, auto&) {
                         if (!status.ok()) return;
                         const std::string chain{security::chain_of((*call)->auth_context().get())};
                         member.certificate_expiry = security::chain_expiry(chain);
                       });
}

// TCP backs off while a connection is silent, so a new one notices sooner that the member is back. But the silence
// may be this process's own overload, when a new connection is the hardest thing to get. So both are tried.
void Router::on_spare_status(Member& member, const grpc::Status& status) {
  if (status.ok()) {
    member.connection = std::exchange(member.spare, nullptr);
    // The route is then chosen anew, which gives up on the requests that are stuck in the old connection.
    if (route_ && &members_[route_->member] == &member) route_.reset();
  } else if (timed_out(status)) {
    member.spare = connect(member.address);
  }
}

void Router::on_status(Member& member, const grpc::Status& status, const etcdserverpb::StatusResponse& response) {
  member.id = response.header().member_id();
  member.leader = response.leader();
  member.term = response.raftterm();
  member.revision = response.header().revision();
  member.error = status.error_message();
  if (status.ok() && !member.denies_status && route_ && &member == &members_[route_->member]) {
    set_at_quota(has_quota_alarm(response));
  }
  if (!timed_out(status)) {
    member.spare = nullptr;
  } else if (!member.spare) {
    member.spare = connect(member.address);
  }
  reroute(status.error_message());
}

void Router::on_unavailable(const std::string& error) {
  if (!route_) return;
  members_[route_->member].leader = 0;
  reroute(error);
}

void Router::reroute(const std::string& error) {
  const std::optional<Route> chosen = choose(std::chrono::steady_clock::now());
  if (chosen == route_) return;
  route_ = chosen;
  if (route_) {
    log::info("using a store member", {{"address", members_[route_->member].address}, {"term", route_->term}});
  } else {
    log::warning("the store has no leader in reach", {{"error", error}});
  }
  on_new_route_();
}

std::optional<Route> Router::choose(Time now) {
  uint64_t term = 0;
  for (const Member& member : members_) term = std::max(term, member.term);
  std::optional<Route> follower;
  for (size_t i = 0; i < members_.size(); ++i) {
    const Member& member = members_[i];
    if (member.term != term || member.leader == 0) continue;
    if (member.leader == member.id) {
      leader_seen_at_ = now;
      return Route{i, term};
    }
    if (!follower || route_ == Route{i, term}) follower = Route{i, term};
  }
  // With nothing better, a member that is only slow keeps the requests that it has.
  if (!follower && route_ && members_[route_->member].spare && term <= route_->term) return route_;
  return now - leader_seen_at_ > kDetourAfter ? follower : std::nullopt;
}

}  // namespace baton::store
