// A host's stream, against a real gRPC server that answers each Hello with a Welcome to the same run.
#include "host/daemon/grpc_controllers.h"

#include <gmock/gmock.h>
#include <grpcpp/server_builder.h>

#include <boost/asio/executor_work_guard.hpp>

#include "baton/cluster_service.grpc.pb.h"

namespace baton::host {
namespace {

struct Echo final : cluster::Cluster::Service {
  grpc::Status Attach(grpc::ServerContext* /*context*/,
                      grpc::ServerReaderWriter<cluster::ControllerMessage, cluster::HostMessage>* stream) override {
    for (cluster::HostMessage message; stream->Read(&message);) {
      if (!message.has_hello()) return {grpc::StatusCode::INVALID_ARGUMENT, "say hello"};
      cluster::ControllerMessage reply;
      reply.mutable_welcome()->set_run(message.hello().run());
      stream->Write(reply);
    }
    return grpc::Status::OK;
  }
};

class ControllerStream : public ::testing::Test, public Controllers::Listener {
 protected:
  ControllerStream() {
    int port = 0;
    server = grpc::ServerBuilder{}
                 .AddListeningPort("127.0.0.1:0", grpc::InsecureServerCredentials(), &port)
                 .RegisterService(&echo)
                 .BuildAndStart();
    address = "127.0.0.1:" + std::to_string(port);
  }

  void on_controller_message(const cluster::ControllerMessage& message) override {
    runs.push_back(message.welcome().run());
  }
  void on_controller_lost(const std::string& why) override { losses.push_back(why); }

  void say_hello(uint64_t run) {
    cluster::HostMessage message;
    message.mutable_hello()->set_run(run);
    controllers.send(message);
  }
  void run_until(const std::function<bool()>& done) {
    const auto stay = boost::asio::make_work_guard(io);
    io.restart();
    while (!done()) ASSERT_EQ(io.run_one_for(30s), 1);
  }

  Echo echo;
  std::unique_ptr<grpc::Server> server;
  std::string address;
  boost::asio::io_context io;
  GrpcPoller poller;
  GrpcControllers controllers{io, poller, grpc::InsecureChannelCredentials};
  std::vector<uint64_t> runs;
  std::vector<std::string> losses;
};

TEST_F(ControllerStream, KeepsABurstInOrderEvenIfTheAgentIsBusy) {
  controllers.connect(address, *this);
  for (uint64_t run = 0; run < 2000; ++run) say_hello(run);
  std::this_thread::sleep_for(300ms);
  run_until([&] { return runs.size() == 2000; });
  EXPECT_TRUE(std::ranges::is_sorted(runs));
}

TEST_F(ControllerStream, SaysWhyTheControllerEndedIt) {
  controllers.connect(address, *this);
  controllers.send({});
  run_until([&] { return !losses.empty(); });
  EXPECT_THAT(losses, ::testing::ElementsAre("say hello"));
}

TEST_F(ControllerStream, FailsAtADeadAddressAndThenConnectsToALiveOne) {
  controllers.connect("127.0.0.1:1", *this);
  run_until([&] { return !losses.empty(); });
  controllers.connect(address, *this);
  say_hello(1);
  run_until([&] { return !runs.empty(); });
  EXPECT_EQ(losses.size(), 1);
}

TEST_F(ControllerStream, ReportsNothingMoreOfAStreamThatWasReplaced) {
  controllers.connect(address, *this);
  say_hello(1);
  std::this_thread::sleep_for(100ms);
  controllers.connect(address, *this);
  say_hello(2);
  run_until([&] { return !runs.empty(); });
  EXPECT_THAT(runs, ::testing::ElementsAre(2));
  EXPECT_THAT(losses, ::testing::IsEmpty());
}

}  // namespace
}  // namespace baton::host
