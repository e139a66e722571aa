// One watch on etcd, read ahead of whoever takes its responses.
//
// etcd sends a response for each revision, hundreds a second. If each read waited for a turn of the io_context, a few
// milliseconds of queueing there would put the reader ever further behind. So gRPC's thread reads on, and one turn
// takes all that has come.
#pragma once

#include <span>

#include "etcd/etcdserver/etcdserverpb/rpc.grpc.pb.h"
#include "store/calls.h"

namespace baton::store {

// Both are called on the io_context, and may still be after the call has been cancelled.
struct WatchListener {
  // In order, and at least one.
  std::function<void(std::span<etcdserverpb::WatchResponse>)> on_responses;
  // After the last of them.
  std::function<void()> on_end;
};

Calls::Handle start_watch(Calls& calls, etcdserverpb::Watch::Stub& stub, const etcdserverpb::WatchRequest& request,
                          WatchListener listener);

}  // namespace baton::store
