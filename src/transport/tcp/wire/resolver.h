// Looks names up, each on a thread of its own. A lookup cannot be cancelled, and a slow one must delay no other.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/lifetime.h"

namespace baton::transport {

class Resolver {
 public:
  struct Answer {
    // If there is none, `error` says why.
    std::vector<boost::asio::ip::tcp::endpoint> endpoints;
    std::string error;
  };
  // It is called from `io`, once for each lookup.
  using OnAnswer = std::function<void(const std::string& address, const Answer& answer)>;

  Resolver(boost::asio::io_context& io, OnAnswer on_answer);
  ~Resolver();
  Resolver(const Resolver&) = delete;
  Resolver& operator=(const Resolver&) = delete;

  // `address` is HOST:PORT. If it is being looked up already, that answer serves.
  void look_up(const std::string& address);

 private:
  // Threads may outlive the resolver, and its io_context.
  struct Mailbox {
    std::mutex mutex;
    Resolver* resolver = nullptr;
  };

  void post(const std::string& address, Answer answer);

  boost::asio::io_context& io_;
  const OnAnswer on_answer_;
  std::set<std::string> under_way_;
  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  Lifetime lifetime_;
};

}  // namespace baton::transport
