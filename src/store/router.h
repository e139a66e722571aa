// Asks every member of etcd who leads, and picks the member that requests should go to.
#pragma once

#include <grpcpp/channel.h>
#include <grpcpp/security/credentials.h>

#include <optional>
#include <string>
#include <vector>

#include "etcd/etcdserver/etcdserverpb/rpc.grpc.pb.h"
#include "store/calls.h"
#include "store/keyspace.h"

namespace baton::store {

struct Route {
  size_t member = 0;
  // A request that was sent in an earlier term has probably been dropped, and etcd would take seconds to say so.
  uint64_t term = 0;

  bool operator==(const Route&) const = default;
};

class Router {
 public:
  // With no `server_name`, each member's certificate must name its address.
  Router(Calls& calls, const Keyspace& keyspace, const std::vector<std::string>& addresses, std::string server_name,
         std::shared_ptr<grpc::ChannelCredentials> credentials, std::function<void()> on_new_route);

  // Call often: this sets how soon a new leader is found.
  void probe();

  // Sends nothing more to the present member until it answers a probe.
  void on_unavailable(const std::string& error);

  // A shared etcd has refused a put for lack of space.
  void on_refused_put() { set_at_quota(true); }

  // Gives up every connection, and all that was heard over it.
  void reconnect(const std::string& why);

  // Call before sending. gRPC would replace a lost connection without a word, and the next may lead to another store.
  // This gives the route up instead.
  void check_connection();

  // Nothing while there is no leader.
  const std::optional<Route>& route() const { return route_; }
  // These two need a route.
  etcdserverpb::KV::Stub& kv() { return *members_.at(route_.value().member).connection->kv; }
  etcdserverpb::Watch::Stub& watch() { return *members_.at(route_.value().member).connection->watch; }

  // When the first of the members' certificates expires, as far as is known. Each call may start to look again.
  std::optional<std::chrono::system_clock::time_point> certificate_expiry();

  // What the member in use showed last; 0 without one. An earlier answer may have come from another store.
  Revision revision() const { return route_ ? members_[route_->member].revision : 0; }
  // Whether the database has reached its quota.
  bool at_quota() const { return at_quota_; }

 private:
  struct Connection {
    std::shared_ptr<grpc::Channel> channel;
    std::unique_ptr<etcdserverpb::KV::Stub> kv;
    std::unique_ptr<etcdserverpb::Watch::Stub> watch;
    std::unique_ptr<etcdserverpb::Maintenance::Stub> maintenance;
    bool probing = false;
  };
  struct Member {
    std::string address;
    std::shared_ptr<Connection> connection;
    // Exists while `connection` is silent.
    std::shared_ptr<Connection> spare;
    // What it said last. All are 0 if it did not answer.
    uint64_t id = 0;
    uint64_t leader = 0;
    uint64_t term = 0;
    Revision revision = 0;
    std::string error = "no answer yet";
    // Some releases of etcd answer Maintenance.Status only to their root user.
    bool denies_status = false;
    std::optional<std::chrono::system_clock::time_point> certificate_expiry;
    Time check_certificate_at;
  };

  void check_certificate(Member& member);
  std::shared_ptr<Connection> connect(const std::string& address) const;
  void probe(Member& member, const std::shared_ptr<Connection>& connection);
  void probe_by_reading(Member& member, const std::shared_ptr<Connection>& connection);
  void on_probed(Member& member, const std::shared_ptr<Connection>& connection, const grpc::Status& status,
                 const etcdserverpb::StatusResponse& response);
  void set_at_quota(bool at_quota);
  void log_if_unreachable(Time now);
  void on_spare_status(Member& member, const grpc::Status& status);
  void on_status(Member& member, const grpc::Status& status, const etcdserverpb::StatusResponse& response);
  void reroute(const std::string& error);
  std::optional<Route> choose(Time now);

  Calls& calls_;
  const Keyspace& keyspace_;
  std::string server_name_;
  std::shared_ptr<grpc::ChannelCredentials> credentials_;
  std::function<void()> on_new_route_;
  std::vector<Member> members_;
  std::optional<Route> route_;
  Time leader_seen_at_ = std::chrono::steady_clock::now();
  // Unset while there is a route.
  std::optional<Time> complain_at_;
  bool at_quota_ = false;
};

}  // namespace baton::store
