// The Controllers port of a real host: one gRPC stream, on a connection of its own.
#pragma once

#include <grpcpp/completion_queue.h>
#include <grpcpp/security/credentials.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "host/ports.h"

namespace baton::host {

// One thread that completes the gRPC operations of any number of agents, and one that makes their channels.
// More pollers would be slower: gRPC wakes another of them for each event. Its callback API would start sixteen.
// Destroy it after the GrpcControllers that use it, and before their io_contexts.
class GrpcPoller {
 public:
  // Every tag on the queue is one of these, made with `new`.
  using Completion = std::function<void(bool ok)>;

  GrpcPoller();
  ~GrpcPoller();

  grpc::CompletionQueue& queue() { return queue_; }
  // Runs it on the thread that makes channels. The newest goes first: when thousands of agents share that thread, each
  // call would otherwise be made just as its agent gave up on it.
  void dial(std::function<void()> make_call);

 private:
  grpc::CompletionQueue queue_;
  std::jthread thread_;
  std::mutex mutex_;
  std::vector<std::function<void()>> undialled_;
  boost::asio::thread_pool dialler_{1};
};

// Use it only on the thread that runs `io`. Each `connect` dials afresh, so gRPC's own backoff plays no part.
class GrpcControllers final : public Controllers {
 public:
  // Asked at each `connect`, so that certificates can be replaced.
  using Credentials = std::function<std::shared_ptr<grpc::ChannelCredentials>()>;
  // Sees each message, with the controller's certificate as PEM, before the agent does. To end the stream instead,
  // it says why.
  using Inspector = std::function<std::string(const std::string& certificate, const cluster::ControllerMessage&)>;

  GrpcControllers(boost::asio::io_context& io, GrpcPoller& poller, Credentials credentials, Inspector inspector = {});
  ~GrpcControllers() override;

  void connect(const std::string& address, Listener& listener) override;
  void disconnect() override;
  void send(cluster::HostMessage message) override;

 private:
  class Call;

  boost::asio::io_context& io_;
  GrpcPoller& poller_;
  const Credentials credentials_;
  const Inspector inspector_;
  std::shared_ptr<Call> call_;
};

}  // namespace baton::host
