// Posts each finished operation from gRPC's queue to the io_context.
#include "store/calls.h"

#include <pthread.h>

#include <boost/asio/post.hpp>

namespace baton::store {

Calls::Calls(boost::asio::io_context& io) : io_(io), thread_([this] { pump(); }) {}

Calls::~Calls() {
  {
    const std::scoped_lock lock{closing_mutex_};
    closing_ = true;
  }
  for (const Operation* operation : *pending_) operation->call->TryCancel();
  queue_.Shutdown();
  thread_.join();
  for (const Operation* operation : *pending_) delete operation;
}

void* Calls::tag(Handle call, std::function<void(bool)> handler, std::function<bool(void*)> go_on) {
  return *pending_->insert(new Operation{std::move(call), std::move(handler), std::move(go_on)}).first;
}

void Calls::post(std::function<void()> work) {
  boost::asio::post(io_, [pending = std::weak_ptr{pending_}, work = std::move(work)] {
    if (!pending.expired()) work();
  });
}

bool Calls::goes_on(Operation& operation) {
  if (!operation.go_on) return false;
  const std::scoped_lock lock{closing_mutex_};
  return !closing_ && operation.go_on(&operation);
}

void Calls::pump() {
  pthread_setname_np(pthread_self(), "baton-grpc");
  void* tag = nullptr;
  bool succeeded = false;
  while (queue_.Next(&tag, &succeeded)) {
    if (succeeded && goes_on(*static_cast<Operation*>(tag))) continue;
    post([this, tag, succeeded] {
      const std::unique_ptr<Operation> operation{static_cast<Operation*>(tag)};
      pending_->erase(operation.get());
      operation->handler(succeeded);
    });
  }
}

}  // namespace baton::store
