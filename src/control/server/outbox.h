// The sending side of a server's stream: a queue in front of gRPC's one write at a time, which counts towards the
// bytes that its caller may hold.
#pragma once

#include <google/protobuf/message_lite.h>
#include <grpcpp/server_context.h>
#include <grpcpp/support/byte_buffer.h>

#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "control/server/access/accounts.h"
#include "control/server/core_thread.h"

namespace baton::control {

// `Reactor` is one of gRPC's server reactors. The object lives until gRPC and every other holder are done with it.
template <typename Reactor, typename Message>
class Outbox : public Reactor, public std::enable_shared_from_this<Outbox<Reactor, Message>> {
 public:
  // Both may be called from any thread, and do nothing once the stream is ending.
  void send(Message message) {
    const std::lock_guard lock(mutex_);
    if (ending_) return;
    if (auto hold = account_->hold(Resource::kBytes, sizeof message + size_of(message)); hold.ok()) {
      queue_.push_back({std::move(message), *std::move(hold)});
    } else {
      if (!queue_.empty()) queue_.resize(1);  // The first is being written.
      ending_ = {grpc::StatusCode::RESOURCE_EXHAUSTED, "the stream was not being read fast enough; open it again"};
    }
    wake();
  }

  void end(grpc::Status status) {
    const std::lock_guard lock(mutex_);
    if (ending_) return;
    ending_ = std::move(status);
    wake();
  }

  // Hands the object to gRPC.
  Reactor* release() {
    self_ = this->shared_from_this();
    return this;
  }

 protected:
  // `account` may be null for a stream that is only ended.
  Outbox(CoreThread& core, std::shared_ptr<Account> account) : core_(core), account_(std::move(account)) {}

  // Runs `operation`, and keeps the stream from finishing meanwhile, unless it is ending.
  void unless_ending(auto operation) {
    const std::lock_guard lock(mutex_);
    if (!ending_) operation();
  }
  virtual void on_over() = 0;

  CoreThread& core_;
  const std::shared_ptr<Account> account_;

 private:
  static size_t size_of(const grpc::ByteBuffer& bytes) { return bytes.Length(); }
  static size_t size_of(const google::protobuf::MessageLite& message) { return message.ByteSizeLong(); }

  void wake() {
    if (!std::exchange(busy_, true)) core_.hand_off([self = this->shared_from_this()] { self->write_next(); });
  }

  void write_next() {
    std::unique_lock lock(mutex_);
    if (!queue_.empty()) {
      const Message* next = &queue_.front().first;
      lock.unlock();
      this->StartWrite(next);
    } else if (ending_) {
      lock.unlock();
      this->Finish(*ending_);
    } else {
      busy_ = false;
    }
  }

  void OnWriteDone(bool ok) final {
    {
      const std::lock_guard lock(mutex_);
      queue_.pop_front();
      if (!ok) queue_.clear();
      if (!ok && !ending_) ending_ = grpc::Status::CANCELLED;
    }
    write_next();
  }

  void OnCancel() final { end(grpc::Status::CANCELLED); }

  void OnDone() final {
    const auto self = std::move(self_);
    on_over();
  }

  std::recursive_mutex mutex_;
  std::deque<std::pair<Message, Account::Hold>> queue_;
  // A write, or the finish, is under way.
  bool busy_ = false;
  std::optional<grpc::Status> ending_;
  std::shared_ptr<Outbox> self_;
};

}  // namespace baton::control
