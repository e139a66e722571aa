// Keeps a read outstanding until too much waits to be taken.
#include "store/watch.h"

#include <mutex>
#include <vector>

namespace baton::store {
namespace {

// It also bounds one turn of the listener, to about 3,000 records.
constexpr Bytes kMostReadAhead = 1_MiB;

class Watch : public std::enable_shared_from_this<Watch> {
 public:
  Watch(Calls& calls, WatchListener listener) : calls_(calls), listener_(std::move(listener)) {}

  Calls::Handle start(etcdserverpb::Watch::Stub& stub, const etcdserverpb::WatchRequest& request) {
    stream_ = stub.PrepareAsyncWatch(context_.get(), &calls_.queue());
    stream_->StartCall(calls_.tag(context_, [self = shared_from_this(), request](bool started) {
      if (!started) return self->listener_.on_end();
      // If this fails, so does the read.
      self->stream_->Write(request, self->calls_.tag(self->context_, [self](bool) {}));
      self->read();
    }));
    return context_;
  }

 private:
  void read() {
    const auto on_stop = [self = shared_from_this()](bool succeeded) {
      self->deliver();
      succeeded ? self->read() : self->listener_.on_end();
    };
    stream_->Read(&incoming_, calls_.tag(context_, on_stop, [this](void* tag) { return read_on(tag); }));
  }

  // On gRPC's thread.
  bool read_on(void* tag) {
    {
      const std::scoped_lock lock{mutex_};
      if (arrived_.empty()) calls_.post([self = shared_from_this()] { self->deliver(); });
      arrived_bytes_ += Bytes{incoming_.ByteSizeLong()};
      arrived_.push_back(std::move(incoming_));
      if (arrived_bytes_ >= kMostReadAhead) return false;
    }
    stream_->Read(&incoming_, tag);
    return true;
  }

  void deliver() {
    std::vector<etcdserverpb::WatchResponse> responses;
    {
      const std::scoped_lock lock{mutex_};
      responses.swap(arrived_);
      arrived_bytes_ = {};
    }
    if (!responses.empty()) listener_.on_responses(responses);
  }

  Calls& calls_;
  const WatchListener listener_;
  const Calls::Handle context_ = std::make_shared<grpc::ClientContext>();
  std::unique_ptr<grpc::ClientAsyncReaderWriter<etcdserverpb::WatchRequest, etcdserverpb::WatchResponse>> stream_;
  etcdserverpb::WatchResponse incoming_;
  // Guards the two below.
  std::mutex mutex_;
  std::vector<etcdserverpb::WatchResponse> arrived_;
  Bytes arrived_bytes_;
};

}  // namespace

Calls::Handle start_watch(Calls& calls, etcdserverpb::Watch::Stub& stub, const etcdserverpb::WatchRequest& request,
                          WatchListener listener) {
  return std::make_shared<Watch>(calls, std::move(listener))->start(stub, request);
}

}  // namespace baton::store
