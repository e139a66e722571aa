// Threads for the work that would hold up the agent, and with it every VM that is paused just then.
#pragma once

#include <boost/asio/thread_pool.hpp>

namespace baton::hypervisor {

// Each has one thread, so its jobs are done in order. They are apart so that freeing a large VM delays no launch.
struct Workers {
  ~Workers() {
    launcher.join();
    cleaner.join();
  }

  boost::asio::thread_pool launcher{1};
  boost::asio::thread_pool cleaner{1};
};

}  // namespace baton::hypervisor
