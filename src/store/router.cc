#include "store/router.h"

#include "base/log.h"
#include "security/grpc.h"

namespace baton::store {
namespace {

constexpr Duration kProbeTimeout = 1500ms;
// Longer than an election. Followers that still name a leader after this can reach it, though we cannot.
constexpr Duration kDetourAfter = 1s;

}  // namespace

Router::Router(Calls& calls, const std::vector<std::string>& addresses, const std::filesystem::path& certificates,
               std::function<void()> on_new_route)
    : calls_(calls), credentials_(security::client_credentials(certificates)), on_new_route_(std::move(on_new_route)) {
  for (const std::string& address : addresses) connect(members_.emplace_back(Member{.address = address}));
}

void Router::connect(Member& member) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetMaxReceiveMessageSize(-1);
  const auto channel = security::connect(member.address, security::kStoreName, credentials_, arguments);
  member.kv = etcdserverpb::KV::NewStub(channel);
  member.watch = etcdserverpb::Watch::NewStub(channel);
  member.maintenance = etcdserverpb::Maintenance::NewStub(channel);
}

void Router::probe() {
  for (Member& member : members_) {
    if (std::exchange(member.probing, true)) continue;
    calls_.unary(*member.maintenance, &etcdserverpb::Maintenance::Stub::AsyncStatus, {}, kProbeTimeout,
                 [this, &member](const auto& status, const auto& response) { on_status(member, status, response); });
  }
}

void Router::on_status(Member& member, const grpc::Status& status, const etcdserverpb::StatusResponse& response) {
  member.probing = false;
  member.id = response.header().member_id();
  member.leader = response.leader();
  member.term = response.raftterm();
  revision_ = std::max<Revision>(revision_, response.header().revision());
  // A silent connection backs off its retransmissions, so a new one notices sooner that the member is back.
  if (status.error_code() == grpc::StatusCode::DEADLINE_EXCEEDED) connect(member);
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
  return now - leader_seen_at_ > kDetourAfter ? follower : std::nullopt;
}

}  // namespace baton::store
