// Calls the API on whichever controller answers.
#pragma once

#include <grpcpp/grpcpp.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/units.h"
#include "baton/v1/api.grpc.pb.h"
#include "cli/token_file.h"
#include "security/certificates.h"

namespace baton::cli {

struct Access {
  std::vector<std::string> controllers;
  // The directory of the caller's certificate. Empty: no TLS.
  std::string certs;
};

std::string new_idempotency_key();

// A failure is thrown as an Error.
class Client {
 public:
  using Stub = v1::Baton::Stub;
  template <typename Request, typename Response>
  using Method = grpc::Status (Stub::*)(grpc::ClientContext*, const Request&, Response*);

  // A call goes on trying the controllers in turn for as long as `patience`.
  Client(const Access& access, Duration patience);

  Access access() const { return {controllers_, certs_}; }

  // Gets and lists may be answered from that long ago.
  void set_max_age(Duration age) { max_age_ = age; }
  // But never from before an answer to a client that had this file.
  void set_token_file(const std::string& path) { token_file_.emplace(path); }

  // The request may arrive more than once, so one that changes something needs an idempotency key.
  template <typename Request, typename Response>
  Response call(Method<Request, Response> method, const Request& request) {
    constexpr bool kReads = std::is_same_v<Request, v1::GetRequest> || std::is_same_v<Request, v1::Page> || requires {
      request.page();
    };
    Response response;
    Response second;
    const auto into = [&](Response& answer) -> Attempt {
      return [&](Stub& stub, grpc::ClientContext& context) {
        return with_recency(context, [&] { return (stub.*method)(&context, request, &answer); });
      };
    };
    retry(kReads ? hedged(into(response), into(second), [&] { response.Swap(&second); }) : into(response));
    return response;
  }

  // For a command that goes on to wait for the outcome. If the change is pending, the answer has only a name.
  template <typename Request, typename Response>
  Response call_until_stored(Method<Request, Response> method, const Request& request) {
    Response response;
    retry([&](Stub& stub, grpc::ClientContext& context) {
      const grpc::Status status = with_recency(context, [&] { return (stub.*method)(&context, request, &response); });
      const std::optional<std::string> name = note_if_pending(context, status);
      if (name) response.set_name(*name);
      return name ? grpc::Status::OK : status;
    });
    return response;
  }

  template <typename Response>
  Response get(Method<v1::GetRequest, Response> method, const std::string& name) {
    v1::GetRequest request;
    request.set_name(name);
    return call(method, request);
  }

  // A Cluster.etag, or a Vm.etag, which is empty if there is no such VM. They wait for a controller that has the right
  // store, as a change would, but the etag is from no later than when the command was given.
  std::string first_etag();
  std::string first_etag_of_vm(const std::string& name);
  // Every match, each with such an etag.
  std::vector<v1::Vm> list_with_first_etags(v1::ListVmsRequest request);

  // Each gathers pages until it has `limit` items or there are no more.
  std::vector<v1::Host> list(v1::ListHostsRequest request, size_t limit);
  std::vector<v1::Rack> list(v1::ListRacksRequest request, size_t limit);
  std::vector<v1::Vm> list(v1::ListVmsRequest request, size_t limit);
  std::vector<v1::Migration> list(v1::ListMigrationsRequest request, size_t limit);
  std::vector<v1::Drain> list(v1::ListDrainsRequest request, size_t limit);
  std::vector<v1::Rollout> list_rollouts();
  std::vector<v1::RolloutHost> list(v1::ListRolloutHostsRequest request, size_t limit);
  std::vector<v1::AuditEntry> list_audit(size_t limit);
  std::vector<v1::Revocation> list_revocations(size_t limit);

  // The calls that `read` makes try each controller only once, so what they see is how things stand now.
  auto without_waiting(const auto& read) {
    const Duration patience = std::exchange(patience_, 0s);
    auto seen = read();
    patience_ = patience;
    return seen;
  }

  // Never returns. A broken stream starts again, with every match as it is then.
  void watch(const v1::MigrationFilter& filter, const std::function<void(const v1::Migration&)>& on_change);

 private:
  using Attempt = std::function<grpc::Status(Stub&, grpc::ClientContext&)>;

  // Tells the user, and returns the name of what the call made or changed.
  static std::optional<std::string> note_if_pending(const grpc::ClientContext& context, const grpc::Status& status);
  void read_certificates();
  // A command can outlive its certificate. Returns whether the files have been replaced by ones that can be used.
  bool read_replaced_certificates();
  std::unique_ptr<Stub> stub_for(size_t controller) const;
  void dial(size_t controller);
  grpc::Status with_recency(grpc::ClientContext& context, const std::function<grpc::Status()>& call) const;
  // If `first` is slow, `second` goes to another controller meanwhile. If that one answers sooner, `take_second` is
  // called, and it becomes the controller in use.
  Attempt hedged(Attempt first, Attempt second, std::function<void()> take_second);
  v1::Instant earliest_time_given();
  void look_back(const std::string& name,
                 const std::function<grpc::Status(Stub&, grpc::ClientContext&, const v1::GetRequest&)>& look);
  void retry(const Attempt& attempt);

  std::vector<std::string> controllers_;
  std::string certs_;
  security::Edition edition_;
  std::shared_ptr<grpc::ChannelCredentials> credentials_;
  // Empty unless the certificate is not valid now, in which case no retry can help.
  std::string certificate_problem_;
  Duration patience_;
  Duration max_age_{};
  std::optional<TokenFile> token_file_;
  std::optional<v1::Instant> given_at_;
  size_t current_ = 0;
  std::unique_ptr<Stub> stub_;
};

}  // namespace baton::cli
