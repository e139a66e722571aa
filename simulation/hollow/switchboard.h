// Takes turns over the calls that a process's hosts make to controllers.
//
// A call costs its host milliseconds of CPU, and these hosts share a few threads. If thousands began at once, none
// would be done before it timed out, and the hosts that are attached would miss their heartbeats meanwhile.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>

namespace baton::hollow {

class Switchboard {
  struct Call {
    std::function<void()> dial;
    bool dialled = false;
  };
  // Each controller has its own, so that one that is paused holds up no call to another.
  struct Queue {
    std::list<Call> dialled;
    std::list<Call> waiting;
  };

 public:
  // A call, until it is answered or given up. `dial` runs when its turn comes, which may be at once.
  class Turn {
   public:
    Turn(Switchboard& board, const std::string& address, std::function<void()> dial)
        : queue_(board.queues_[address]), call_(queue_.waiting.insert(queue_.waiting.end(), {std::move(dial)})) {
      serve(queue_);
    }
    Turn(Turn&&) = delete;
    ~Turn() {
      (call_->dialled ? queue_.dialled : queue_.waiting).erase(call_);
      serve(queue_);
    }

   private:
    Queue& queue_;
    const std::list<Call>::iterator call_;
  };

 private:
  static constexpr size_t kAtOnce = 16;

  // The newest first: the oldest is about to time out.
  static void serve(Queue& queue) {
    if (queue.waiting.empty() || queue.dialled.size() == kAtOnce) return;
    queue.dialled.splice(queue.dialled.end(), queue.waiting, std::prev(queue.waiting.end()));
    queue.dialled.back().dialled = true;
    queue.dialled.back().dial();
  }

  std::map<std::string, Queue> queues_;
};

}  // namespace baton::hollow
