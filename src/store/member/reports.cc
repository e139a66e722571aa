// Both ends of the call for a member's report.
#include "store/member/reports.h"

#include <absl/strings/match.h>
#include <grpcpp/server_builder.h>

#include <algorithm>
#include <system_error>

#include "security/grpc.h"
#include "security/grpc_clock.h"
#include "store/member/etcd_admin.h"
#include "store/member/kernel/ports.h"

namespace baton::member {
namespace {

// Surveys are frequent, and a handshake is costly.
constexpr Duration kRedialRefusalAfter = 500ms;

}  // namespace

Reports::Reports(const Members& members, const std::filesystem::path& certificates,
                 std::shared_ptr<grpc::ChannelCredentials> credentials, Revoked revoked)
    : secure_(!certificates.empty()), credentials_(std::move(credentials)), revoked_(std::move(revoked)) {
  for (const Address& other : members.others) peers_.push_back({.address = other});
  grpc::ServerBuilder builder;
  builder.AddListeningPort(members.self.for_reports(), security::server_credentials(certificates));
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  builder.SetMaxReceiveMessageSize(1024);
  builder.RegisterService(this);
  server_ = builder.BuildAndStart();
  if (!server_) throw std::runtime_error("cannot listen on " + members.self.for_reports() + ": is the port in use?");
}

void Reports::publish(std::optional<Report> report) {
  const std::lock_guard lock{mutex_};
  report_ = std::move(report);
}

void Reports::set_keys(KeyDigests keys) {
  const std::lock_guard lock{mutex_};
  keys_ = std::move(keys);
}

void Reports::set_revoked(Revoked revoked) {
  // A connection goes on showing the certificates that it was made with, though they may have been replaced since.
  for (Peer& peer : peers_) {
    peer.stub.reset();
    peer.turned_down = false;
  }
  const std::lock_guard lock{mutex_};
  revoked_ = std::move(revoked);
}

bool Reports::is_member(const grpc::AuthContext* other_end) {
  if (!secure_) return true;
  const std::optional<security::Identity> identity = security::identity_of(other_end);
  if (!identity || identity->role != security::Role::kStore) return false;
  const std::lock_guard lock{mutex_};
  return !is_revoked_member(revoked_, security::certificate_of(other_end));
}

bool Reports::is_refused() const {
  return std::ranges::any_of(peers_, &Peer::refuses);
}

size_t Reports::count_stopped() const {
  return std::ranges::count_if(peers_, [](const Peer& peer) {
    return peer.connection_was_refused && is_closed_port(peer.address.ip, peer.address.report_port());
  });
}

bool Reports::is_revoked(size_t other) {
  const Peer& peer = peers_[other];
  const std::lock_guard lock{mutex_};
  return peer.turned_down || (!peer.certificate.empty() && is_revoked_member(revoked_, peer.certificate));
}

grpc::Status Reports::GetReport(grpc::ServerContext* context, const GetReportRequest* request, Report* report) {
  if (!is_member(context->auth_context().get())) {
    return {grpc::StatusCode::PERMISSION_DENIED, "only the store's members may ask"};
  }
  const std::lock_guard lock{mutex_};
  if (!report_) return {grpc::StatusCode::UNAVAILABLE, "reading its disk"};
  *report = *report_;
  const int64_t revision = std::min(request->revision(), keys_.newest());
  if (const std::optional<uint64_t> hash = keys_.at(revision)) {
    report->mutable_keys()->set_revision(revision);
    report->mutable_keys()->set_hash(*hash);
    if (revision == keys_.newest()) report->mutable_keys()->set_current_through(keys_.current_through);
    report->mutable_keys()->set_newest_revision(keys_.newest());
    report->mutable_keys()->set_newest_made_by(keys_.newest_made_by);
    report->mutable_keys()->set_next_write(keys_.next_write);
  }
  return grpc::Status::OK;
}

void Reports::connect(Peer& peer) {
  peer.channel =
      eager_channel(peer.address.for_reports(), security::kStoreName, credentials_, static_cast<int>((64_MiB).count()));
  peer.stub = Member::NewStub(peer.channel);
  peer.dialled_at = std::chrono::steady_clock::now();
}

Survey Reports::survey(int64_t revision) {
  struct Call {
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncResponseReader<Report>> reader;
    Report report;
    grpc::Status status;
  };
  GetReportRequest request;
  request.set_revision(revision);
  grpc::CompletionQueue queue;
  std::vector<Call> calls(peers_.size());
  for (size_t i = 0; i < calls.size(); ++i) {
    Call& call = calls[i];
    if (!peers_[i].stub) connect(peers_[i]);
    call.context.set_deadline(security::deadline_in(1s));
    call.reader = peers_[i].stub->AsyncGetReport(&call.context, request, &queue);
    call.reader->Finish(&call.report, &call.status, &call);
  }
  queue.Shutdown();
  void* tag = nullptr;
  for (bool succeeded = false; queue.Next(&tag, &succeeded);) continue;

  Survey survey;
  for (size_t i = 0; i < calls.size(); ++i) {
    const bool answered = on_answer(peers_[i], calls[i].status, calls[i].context.auth_context().get());
    survey.push_back(answered ? std::optional{calls[i].report} : std::nullopt);
  }
  return survey;
}

bool Reports::on_answer(Peer& peer, const grpc::Status& status, const grpc::AuthContext* other_end) {
  const std::string_view shown = security::certificate_of(other_end);
  if (!shown.empty()) {
    peer.certificate = shown;
    peer.turned_down = false;
  } else if (absl::StrContains(status.error_message(), security::kServerIsRevoked)) {
    peer.turned_down = true;
  }
  const bool sound = is_member(other_end);
  peer.refuses = sound && status.error_code() == grpc::StatusCode::PERMISSION_DENIED;
  peer.connection_was_refused =
      absl::StrContains(status.error_message(), std::generic_category().message(ECONNREFUSED));
  // Either end may have a new certificate by now.
  const bool refusal = peer.refuses || (!sound && !shown.empty());
  if (refusal && std::chrono::steady_clock::now() > peer.dialled_at + kRedialRefusalAfter) peer.stub.reset();
  // Between surveys nothing drives a broken channel's attempts to reconnect. One that is only slow is kept, since
  // a new handshake would be no faster.
  if (peer.channel->GetState(false) == GRPC_CHANNEL_TRANSIENT_FAILURE) peer.stub.reset();
  return sound && status.ok();
}

}  // namespace baton::member
