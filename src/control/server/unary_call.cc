// Checks the caller, then reads its request, and counts both against its account.
#include "control/server/unary_call.h"

#include <grpcpp/impl/codegen/proto_utils.h>

#include "control/requests/calls.h"

namespace baton::control {

UnaryCall::UnaryCall(grpc::CallbackServerContext& context, Doorkeeper& doorkeeper,
                     std::initializer_list<security::Role> roles, OnRequest on_request)
    : context_(context), on_request_(std::move(on_request)) {
  absl::StatusOr<Admitted> caller = doorkeeper.admit(context, roles, open_);
  absl::Status status = caller.status();
  if (status.ok()) caller_ = *std::move(caller);
  // Controllers are trusted, and without TLS they would share the operator's account.
  if (status.ok() && caller_.identity.role != security::Role::kController) status = hold(Resource::kCalls, 1);
  status.ok() ? StartRead(&request_) : fail(status);
}

void UnaryCall::OnReadDone(bool ok) {
  if (!ok) return fail(absl::InternalError("the call has no request"));
  grpc::ByteBuffer bytes;
  bytes.Swap(&request_);
  Connections::on_message(caller_.connection.get(), Bytes{bytes.Length()});
  on_request_(*this, bytes);
}

bool UnaryCall::parse(const CoreThread& core, bool reads, const grpc::ByteBuffer& bytes,
                      google::protobuf::Message& request) {
  reads_ = reads;
  absl::Status status = core.overloaded() ? overloaded("calls waiting") : absl::OkStatus();
  if (status.ok()) status = read_headers();
  if (status.ok()) status = parse_bounded(bytes, reads ? kLargestRead : kLargestChange, request);
  if (status.ok()) status = hold(Resource::kBytes, bytes.Length() + request.SpaceUsedLong());
  if (!status.ok()) fail(status);
  return status.ok();
}

absl::Status UnaryCall::read_headers() {
  const auto header = [this](const char* name) -> std::optional<std::string_view> {
    const auto [first, end] = context_.client_metadata().equal_range(name);
    if (first == end) return std::nullopt;
    // Two values are as bad as an empty one.
    return std::next(first) == end ? std::string_view{first->second.data(), first->second.size()} : "";
  };
  const absl::StatusOr<Recency> recency = parse_recency(header(kMaxAgeHeader), header(kAfterHeader));
  if (recency.ok()) recency_ = *recency;
  return recency.status();
}

Principal UnaryCall::while_awaited(Principal principal) const {
  principal.check_again = [abandoned = abandoned_, check = std::move(principal.check_again)] {
    return *abandoned ? absl::CancelledError("the caller has hung up") : check();
  };
  principal.recency = recency_;
  principal.on_fresh = [was_fresh = was_fresh_] { *was_fresh = true; };
  return principal;
}

void UnaryCall::offer_token(const ReadToken& token) {
  if (*was_fresh_) context_.AddTrailingMetadata(kTokenTrailer, token.text());
}

absl::Status UnaryCall::hold(Resource resource, size_t amount) {
  absl::StatusOr<Account::Hold> hold = caller_.account->hold(resource, amount);
  if (!hold.ok()) return hold.status();
  holds_.push_back(*std::move(hold));
  return absl::OkStatus();
}

void UnaryCall::respond(const google::protobuf::Message& response) {
  // A change has been made by now, and a refusal would say that it had not.
  if (const absl::Status status = hold(Resource::kBytes, response.ByteSizeLong()); !status.ok() && reads_) {
    return fail(status);
  }
  bool own_buffer = false;
  const grpc::Status status =
      grpc::SerializationTraits<google::protobuf::Message>::Serialize(response, &response_, &own_buffer);
  status.ok() ? StartWriteAndFinish(&response_, {}, status) : Finish(status);
}

}  // namespace baton::control
