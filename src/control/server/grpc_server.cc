// Sets gRPC up for tens of thousands of connections, and tells the turnstile when it has caught up with them.
#include "control/server/grpc_server.h"

#include <grpcpp/create_channel_posix.h>
#include <grpcpp/server_posix.h>

#include "base/check.h"
#include "baton/cluster_service.grpc.pb.h"
#include "security/grpc.h"
#include "security/grpc_clock.h"

namespace baton::control {
namespace {

void set_limits(grpc::ServerBuilder& builder) {
  builder.SetMaxReceiveMessageSize(8 << 20);
  // gRPC inflates a compressed message whole, before that limit applies. The first two tell honest clients so.
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_DEFLATE, false);
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_GZIP, false);
  builder.AddChannelArgument(GRPC_ARG_ENABLE_PER_MESSAGE_DECOMPRESSION, 0);
  builder.AddChannelArgument(GRPC_ARG_MAX_CONCURRENT_STREAMS, 4096);
  builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, 10'000);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, 60'000);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_PERMIT_WITHOUT_CALLS, 1);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
  // Its pings would double the packets that heartbeats cost.
  builder.AddChannelArgument(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, 1 << 20);
}

// While it waits, this thread does handshakes too. It never sleeps in gRPC, so the poller never waits for it to wake
// (grpc_callbacks.cc).
void help_until_answered(cluster::Colleague::Stub& ourselves) {
  grpc::CompletionQueue queue;
  grpc::ClientContext context;
  context.set_deadline(security::deadline_in(250ms));
  cluster::Told told;
  grpc::Status status;
  const auto call = ourselves.AsyncTell(&context, {}, &queue);
  call->Finish(&told, &status, &told);
  void* tag = nullptr;
  bool ok = false;
  while (queue.AsyncNext(&tag, &ok, gpr_inf_past(GPR_CLOCK_MONOTONIC)) == grpc::CompletionQueue::TIMEOUT) {
    std::this_thread::yield();
  }
}

}  // namespace

GrpcServer::GrpcServer(const std::filesystem::path& certificates, std::initializer_list<grpc::Service*> services,
                       grpc::CallbackGenericService& others) {
  grpc::ServerBuilder builder;
  acceptor_ = builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD,
      security::server_credentials(certificates));
  for (grpc::Service* service : services) builder.RegisterService(service);
  builder.RegisterCallbackGenericService(&others);
  set_limits(builder);
  unused_queue_ = builder.AddCompletionQueue();
  server_ = builder.BuildAndStart();
}

// A call to ourselves waits in the same queue as the handshakes, so its answer says that they have moved on.
// It has a private connection, which need not pass the turnstile. That it is refused does not matter.
Turnstile::Server GrpcServer::behind_turnstile(Connections* connections) {
  std::array<int, 2> ends{};
  BATON_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) == 0);
  grpc::AddInsecureChannelFromFd(server_.get(), ends[0]);
  const std::shared_ptr ourselves = cluster::Colleague::NewStub(grpc::CreateInsecureChannelFromFd("self", ends[1]));
  const auto admit = [this, connections](Descriptor connection) {
    if (connections) connections->on_accepted(connection.get());
    grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters parameters;
    parameters.fd = connection.release();
    acceptor_->HandleNewConnection(&parameters);
  };
  return {.admit = admit, .catch_up = [ourselves] { help_until_answered(*ourselves); }};
}

}  // namespace baton::control
