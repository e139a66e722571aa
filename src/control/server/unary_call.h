// One call with one request and one response.
#pragma once

#include <grpcpp/impl/codegen/server_callback_handlers.h>

#include <functional>

#include "control/server/access/doorkeeper.h"
#include "control/server/core_thread.h"

namespace baton::control {

// It is served as a stream, since gRPC would otherwise take in the whole request, however long that took, before anyone
// had looked at the caller. From its headers until its response has been sent, it holds its part of the caller's
// account.
class UnaryCall final : public grpc::ServerBidiReactor<grpc::ByteBuffer, grpc::ByteBuffer> {
 public:
  using Handler = grpc::internal::CallbackBidiHandler<grpc::ByteBuffer, grpc::ByteBuffer>;
  using OnRequest = std::function<void(UnaryCall&, const grpc::ByteBuffer&)>;

  // Refuses the call, or reads its request and passes that on. The object deletes itself.
  UnaryCall(grpc::CallbackServerContext& context, Doorkeeper& doorkeeper, std::initializer_list<security::Role> roles,
            OnRequest on_request);

  // For the API: checks the caller's limits, and parses the request. If it returns false, the call has been answered.
  bool parse(const CoreThread& core, bool reads, const grpc::ByteBuffer& bytes, google::protobuf::Message& request);
  const Admitted& caller() const { return caller_; }
  // Adds the check that the caller has not hung up, and what its headers ask. The result may outlive the call.
  Principal while_awaited(Principal principal) const;
  // Does nothing unless that principal has been told that the mirror is fresh.
  void offer_token(const ReadToken& token);

  // After either, the object may be gone.
  void respond(const google::protobuf::Message& response);
  void fail(const absl::Status& status) { Finish(to_grpc(status, context_)); }

 private:
  absl::Status read_headers();
  absl::Status hold(Resource resource, size_t amount);
  void OnReadDone(bool ok) override;
  // gRPC would otherwise pass OnDone to another thread.
  bool InternalInlineable() override { return true; }
  void OnCancel() override { *abandoned_ = true; }
  void OnDone() override { delete this; }

  grpc::CallbackServerContext& context_;
  const OnRequest on_request_;
  Connections::OpenCall open_;
  grpc::ByteBuffer request_;
  grpc::ByteBuffer response_;
  Admitted caller_;
  bool reads_ = false;
  const std::shared_ptr<std::atomic<bool>> abandoned_ = std::make_shared<std::atomic<bool>>(false);
  Recency recency_;
  // Only the core thread uses it.
  const std::shared_ptr<bool> was_fresh_ = std::make_shared<bool>(false);
  std::vector<Account::Hold> holds_;
};

// A read names a few things at most; this allows a list of some thousands of hosts. A change may create 1,000 VMs.
inline constexpr Bytes kLargestRead = 256_KiB;
inline constexpr Bytes kLargestChange = 8_MiB;

}  // namespace baton::control
