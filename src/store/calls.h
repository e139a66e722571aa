// Runs gRPC calls on one thread of its own, and their handlers on an Asio io_context.
#pragma once

#include <grpcpp/client_context.h>
#include <grpcpp/completion_queue.h>
#include <grpcpp/support/async_unary_call.h>

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <unordered_set>

#include "base/units.h"
#include "security/grpc_clock.h"

namespace baton::store {

// For use on the io_context's thread only. No handler runs after this is destroyed.
class Calls {
 public:
  // A call's context, which can cancel it.
  using Handle = std::shared_ptr<grpc::ClientContext>;

  explicit Calls(boost::asio::io_context& io);
  ~Calls();

  // `start` is a stub's AsyncSomething method, and `done` takes (const grpc::Status&, Response&).
  template <typename Stub, typename Request, typename Response, typename Done>
  Handle unary(Stub& stub,
               std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> (Stub::*start)(grpc::ClientContext*,
                                                                                         const Request&,
                                                                                         grpc::CompletionQueue*),
               const Request& request, Duration timeout, Done done) {
    struct Call {
      Handle context = std::make_shared<grpc::ClientContext>();
      std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> reader;
      Response response;
      grpc::Status status;
    };
    auto call = std::make_shared<Call>();
    call->context->set_deadline(security::deadline_in(timeout));
    call->reader = (stub.*start)(call->context.get(), request, &queue_);
    call->reader->Finish(&call->response, &call->status,
                         tag(call->context, [call, done](bool) mutable { done(call->status, call->response); }));
    return call->context;
  }

  // For a stream: the tag for one operation on `queue()`.
  // If that succeeds, `go_on` first runs on gRPC's thread. It returns true if it has started another with the same tag,
  // and `handler` then waits for that one.
  void* tag(Handle call, std::function<void(bool succeeded)> handler, std::function<bool(void* tag)> go_on = {});
  // For `go_on`: has the io_context do this.
  void post(std::function<void()> work);
  grpc::CompletionQueue& queue() { return queue_; }

 private:
  struct Operation {
    Handle call;
    std::function<void(bool)> handler;
    std::function<bool(void*)> go_on;
  };
  using Operations = std::unordered_set<Operation*>;

  void pump();
  bool goes_on(Operation& operation);

  boost::asio::io_context& io_;
  // No operation may start once the queue has been shut down.
  std::mutex closing_mutex_;
  bool closing_ = false;
  grpc::CompletionQueue queue_;
  // Owns them.
  std::shared_ptr<Operations> pending_ = std::make_shared<Operations>();
  std::thread thread_;
};

}  // namespace baton::store
