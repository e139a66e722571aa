// Carries a stream's messages between gRPC and the agent's thread.
#include "host/daemon/grpc_controllers.h"

#include <pthread.h>

#include <boost/asio/post.hpp>
#include <list>
#include <mutex>

#include "base/agent_protocol.h"
#include "baton/cluster_service.grpc.pb.h"
#include "security/grpc.h"

namespace baton::host {
namespace {

// A reply may hold a VM's whole journal, or every record of a host.
constexpr Bytes kLargestMessage = 256_MiB;
constexpr Bytes kMostUnsent = 32_MiB;
constexpr size_t kMostUndelivered = 256;

std::shared_ptr<grpc::Channel> open_channel(const std::string& address,
                                            const std::shared_ptr<grpc::ChannelCredentials>& credentials) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(static_cast<int>(kLargestMessage.count()));
  // The agent does its own retries and heartbeats, and these cost memory and timers for each host.
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  return security::connect(address, security::kControllerName, credentials, arguments);
}

}  // namespace

GrpcPoller::GrpcPoller()
    : thread_([this] {
        void* tag = nullptr;
        bool ok = false;
        while (queue_.Next(&tag, &ok)) (*std::unique_ptr<Completion>{static_cast<Completion*>(tag)})(ok);
      }) {
  pthread_setname_np(thread_.native_handle(), "baton-grpc");
  security::also_offer_protocol(kAgentProtocol);
}

GrpcPoller::~GrpcPoller() {
  dialler_.join();
  queue_.Shutdown();
}

void GrpcPoller::dial(std::function<void()> make_call) {
  const std::scoped_lock lock{mutex_};
  undialled_.push_back(std::move(make_call));
  boost::asio::post(dialler_, [this] {
    std::unique_lock lock{mutex_};
    const std::function<void()> newest = std::move(undialled_.back());
    undialled_.pop_back();
    lock.unlock();
    newest();
  });
}

// One stream. Its reads and writes follow each other on the poller's thread, so a busy agent does not slow them.
class GrpcControllers::Call : public std::enable_shared_from_this<Call> {
 public:
  Call(boost::asio::io_context& io, Listener& listener, Inspector inspector)
      : io_(io), listener_(&listener), inspector_(std::move(inspector)) {}

  void start(const std::shared_ptr<grpc::Channel>& channel, grpc::CompletionQueue& queue) {
    const std::scoped_lock lock{mutex_};
    if (over_) return;
    stream_ = cluster::Cluster::Stub{channel}.PrepareAsyncAttach(&context_, &queue);
    stream_->StartCall(then(&Call::on_started));
  }

  void send(cluster::HostMessage message) {
    const std::scoped_lock lock{mutex_};
    if (over_) return;
    unsent_bytes_ += Bytes{message.ByteSizeLong()};
    unsent_.push_back(std::move(message));
    if (unsent_bytes_ > kMostUnsent) return end("the controller is not reading what this host sends");
    if (std::exchange(may_write_, false)) write();
  }

  void drop() {
    listener_ = nullptr;
    const std::scoped_lock lock{mutex_};
    over_ = true;
    context_.TryCancel();
  }

 private:
  // Each handler runs under the lock, and none once the call is over: so no operation starts after `drop`.
  GrpcPoller::Completion* then(void (Call::*handler)(bool)) {
    return new GrpcPoller::Completion{[self = shared_from_this(), handler](bool ok) {
      const std::scoped_lock lock{self->mutex_};
      if (!self->over_) ((*self).*handler)(ok);
    }};
  }

  void on_started(bool ok) {
    if (!ok) return finish();
    read();
    on_written(true);
  }

  void write() {
    unsent_bytes_ -= Bytes{unsent_.front().ByteSizeLong()};
    stream_->Write(unsent_.front(), then(&Call::on_written));
    unsent_.pop_front();
  }

  // If a write fails, so does the read, which learns why.
  void on_written(bool ok) {
    may_write_ = ok && unsent_.empty();
    if (ok && !unsent_.empty()) write();
  }

  void read() { stream_->Read(&incoming_, then(&Call::on_read)); }

  void on_read(bool ok) {
    if (!ok) return finish();
    if (inspector_ && !certificate_) certificate_ = security::certificate_of(context_.auth_context().get());
    boost::asio::post(io_, [self = shared_from_this(), message = std::move(incoming_)] { self->deliver(message); });
    if (++undelivered_ < kMostUndelivered) read();
  }

  void deliver(const cluster::ControllerMessage& message) {
    if (const std::string why = listener_ && inspector_ ? inspector_(*certificate_, message) : ""; !why.empty()) {
      Listener* listener = listener_;
      drop();
      return listener->on_controller_lost(why);
    }
    if (listener_) listener_->on_controller_message(message);
    const std::scoped_lock lock{mutex_};
    if (undelivered_-- == kMostUndelivered && !over_) read();
  }

  void finish() { stream_->Finish(&status_, then(&Call::on_finished)); }

  void on_finished(bool /*ok*/) { end(status_.ok() ? "the controller closed the stream" : status_.error_message()); }

  void end(std::string why) {
    over_ = true;
    context_.TryCancel();
    boost::asio::post(io_, [self = shared_from_this(), why = std::move(why)] {
      if (Listener* listener = std::exchange(self->listener_, nullptr)) listener->on_controller_lost(why);
    });
  }

  boost::asio::io_context& io_;
  // Touched only on the agent's thread.
  Listener* listener_;
  const Inspector inspector_;
  // Set once, before the first message is delivered.
  std::optional<std::string> certificate_;

  std::mutex mutex_;
  grpc::ClientContext context_;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<cluster::HostMessage, cluster::ControllerMessage>> stream_;
  std::list<cluster::HostMessage> unsent_;
  Bytes unsent_bytes_;
  bool may_write_ = false;
  cluster::ControllerMessage incoming_;
  size_t undelivered_ = 0;
  grpc::Status status_;
  bool over_ = false;
};

GrpcControllers::GrpcControllers(boost::asio::io_context& io, GrpcPoller& poller, Credentials credentials,
                                 Inspector inspector)
    : io_(io), poller_(poller), credentials_(std::move(credentials)), inspector_(std::move(inspector)) {}

GrpcControllers::~GrpcControllers() {
  disconnect();
}

void GrpcControllers::connect(const std::string& address, Listener& listener) {
  disconnect();
  call_ = std::make_shared<Call>(io_, listener, inspector_);
  // Making a channel parses certificates for milliseconds, and the agent's thread may have a VM paused.
  poller_.dial([call = std::weak_ptr{call_}, address, credentials = credentials_(), &queue = poller_.queue()] {
    if (const auto wanted = call.lock()) wanted->start(open_channel(address, credentials), queue);
  });
}

void GrpcControllers::disconnect() {
  if (call_) std::exchange(call_, nullptr)->drop();
}

void GrpcControllers::send(cluster::HostMessage message) {
  if (call_) call_->send(std::move(message));
}

}  // namespace baton::host
