// Posts each finished operation from gRPC's queue to the io_context.
#include "store/calls.h"

#include <pthread.h>

#include <boost/asio/post.hpp>

namespace baton::store {

Calls::Calls(boost::asio::io_context& io)
    : thread_([this, &io, pending = std::weak_ptr{pending_}] { pump(io, pending); }) {}

Calls::~Calls() {
  for (const Operation* operation : *pending_) operation->call->TryCancel();
  queue_.Shutdown();
  thread_.join();
  for (const Operation* operation : *pending_) delete operation;
}

void* Calls::tag(Handle call, std::function<void(bool)> handler) {
  return *pending_->insert(new Operation{std::move(call), std::move(handler)}).first;
}

void Calls::pump(boost::asio::io_context& io, const std::weak_ptr<Operations>& pending) {
  pthread_setname_np(pthread_self(), "baton-grpc");
  void* tag = nullptr;
  bool succeeded = false;
  while (queue_.Next(&tag, &succeeded)) {
    boost::asio::post(io, [pending, tag, succeeded] {
      if (pending.expired()) return;
      const std::unique_ptr<Operation> operation{static_cast<Operation*>(tag)};
      pending.lock()->erase(operation.get());
      operation->handler(succeeded);
    });
  }
}

}  // namespace baton::store
