// Serves this member's report to the other members, and collects theirs.
#pragma once

#include <grpcpp/security/credentials.h>
#include <grpcpp/server.h>

#include <filesystem>
#include <mutex>

#include "baton/store_member.grpc.pb.h"
#include "store/member/members.h"
#include "store/member/revoked.h"
#include "store/member/rules.h"

namespace baton::member {

class Reports final : private Member::Service {
 public:
  // Throws std::runtime_error if it cannot listen.
  Reports(const Members& members, const std::filesystem::path& certificates,
          std::shared_ptr<grpc::ChannelCredentials> credentials, Revoked revoked);

  // Their holders get no report, and their reports count as no answer.
  void set_revoked(Revoked revoked);

  // With nothing, this member seems not to answer.
  void publish(std::optional<Report> report);

  // Those of the database that it had while it waited, for its reports. None once it serves.
  void set_keys(KeyDigests keys);
  const KeyDigests& keys() const { return keys_; }

  // Asks all the others at once, and waits a second at most.
  Survey survey() { return survey(keys_.newest()); }
  // For their keys at another revision than the newest of keys().
  Survey survey(int64_t revision);

  // In the last survey, some member refused this one's certificate.
  bool is_refused() const;
  // Of the members whose connections were refused in the last survey, so many are stopped, and not behind a firewall.
  size_t count_stopped() const;
  // The last certificate that was shown at that other member's address is revoked. Its holder gains nothing by silence.
  bool is_revoked(size_t other);

 private:
  struct Peer {
    Address address;
    std::shared_ptr<grpc::Channel> channel;
    std::unique_ptr<Member::Stub> stub;
    Time dialled_at;
    bool refuses = false;
    bool connection_was_refused = false;
    // The last one that a handshake accepted, and whether a later handshake met a revoked one.
    std::string certificate;
    bool turned_down = false;
  };

  grpc::Status GetReport(grpc::ServerContext* context, const GetReportRequest* request, Report* report) override;
  void connect(Peer& peer);
  // True if the report counts.
  bool on_answer(Peer& peer, const grpc::Status& status, const grpc::AuthContext* other_end);
  bool is_member(const grpc::AuthContext* other_end);

  const bool secure_;
  std::shared_ptr<grpc::ChannelCredentials> credentials_;
  std::vector<Peer> peers_;
  std::mutex mutex_;
  std::optional<Report> report_;
  KeyDigests keys_;
  Revoked revoked_;
  std::unique_ptr<grpc::Server> server_;
};

}  // namespace baton::member
