// Keeps the controller to one thread that sleeps on gRPC's sockets: the store client's (store/calls.h).
//
// gRPC 1.51 has one set of sockets for a whole process. A thread that polls it takes one event, and wakes the next
// idle poller to take the next. So with two or more, the process hears no faster than the kernel wakes threads
// (journal/reconnection-storms.md). The callback API would add up to sixteen, and has no setting for it. So
// baton-controller supplies the two functions through which gRPC gets the queue that those threads serve.
//
// gRPC aborts if a channel that dials is given this queue. Outgoing calls must use the store client's.
#include <grpcpp/completion_queue.h>
#include <pthread.h>

#include <thread>

namespace {

grpc::CompletionQueue* start_running_callbacks() {
  const grpc_completion_queue_attributes attributes{GRPC_CQ_CURRENT_VERSION, GRPC_CQ_NEXT, GRPC_CQ_NON_POLLING};
  grpc_completion_queue* queue =
      grpc_completion_queue_create(grpc_completion_queue_factory_lookup(&attributes), &attributes, nullptr);
  std::thread{[queue] {
    pthread_setname_np(pthread_self(), "baton-callbacks");
    for (;;) {
      const grpc_event event = grpc_completion_queue_next(queue, gpr_inf_future(GPR_CLOCK_MONOTONIC), nullptr);
      auto* callback = static_cast<grpc_completion_queue_functor*>(event.tag);
      callback->functor_run(callback, event.success);
    }
  }}.detach();
  return new grpc::CompletionQueue{queue};
}

}  // namespace

// It lasts as long as the process.
grpc::CompletionQueue* grpc::CompletionQueue::CallbackAlternativeCQ() {
  static grpc::CompletionQueue* const queue = start_running_callbacks();
  return queue;
}

void grpc::CompletionQueue::ReleaseCallbackAlternativeCQ(grpc::CompletionQueue* /*cq*/) {}
