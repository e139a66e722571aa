// Runs gRPC calls on one thread of its own, and their handlers on an Asio io_context.
#pragma once

#include <grpcpp/client_context.h>
#include <grpcpp/completion_queue.h>
#include <grpcpp/support/async_unary_call.h>

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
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
  void* tag(Handle call, std::function<void(bool succeeded)> handler);
  grpc::CompletionQueue& queue() { return queue_; }

 private:
  struct Operation {
    Handle call;
    std::function<void(bool)> handler;
  };
  using Operations = std::unordered_set<Operation*>;

  void pump(boost::asio::io_context& io, const std::weak_ptr<Operations>& pending);

  grpc::CompletionQueue queue_;
  // Owns them.
  std::shared_ptr<Operations> pending_ = std::make_shared<Operations>();
  std::thread thread_;
};

}  // namespace baton::store
