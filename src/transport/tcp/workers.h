// The threads that move the bytes of a link's further channels. Each starts when it is first needed.
#pragma once

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <memory>
#include <thread>
#include <vector>

namespace baton::transport {

class Workers {
 public:
  explicit Workers(size_t most) : workers_(most) {}

  bool none() const { return workers_.empty(); }

  // Each in turn.
  boost::asio::io_context& next() {
    auto& worker = workers_[turn_++ % workers_.size()];
    if (!worker) worker = std::make_unique<Worker>();
    return worker->io;
  }

 private:
  // It ends once its last connection has closed.
  struct Worker {
    boost::asio::io_context io{1};
    std::jthread thread;
    boost::asio::executor_work_guard<boost::asio::io_context::executor_type> stay_while_idle{io.get_executor()};

    Worker() {
      thread = std::jthread{[this] { io.run(); }};
      pthread_setname_np(thread.native_handle(), "baton-channel");
    }
  };

  std::vector<std::unique_ptr<Worker>> workers_;
  size_t turn_ = 0;
};

}  // namespace baton::transport
