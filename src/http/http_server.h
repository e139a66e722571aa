// Answers HTTP GET requests, over TLS, on a thread of its own. Nothing that a client does costs more than a bounded
// amount: connections, the size of a request and the time to send one all have limits.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "security/trust.h"

namespace baton::http {

struct Request {
  // The path, and any query.
  std::string target;
  // ROLE:NAME of the viewer or operator whose pass it came with, or "anonymous" without TLS. Empty: it may not look.
  std::string caller;
};

struct Response {
  unsigned status = 200;
  std::string content_type = "application/json";
  std::string body;
};

// May be called from any thread, while the server exists. The response is then made on the server's thread.
using Respond = std::function<void(std::function<Response()>)>;

class HttpServer {
 public:
  using Handler = std::function<void(const Request&, Respond)>;

  struct Place {
    std::string address;
    // For an error: what is served, and the flag that gave the address.
    std::string what;
    std::string flag;
  };

  // With no `trust`, there is no TLS. Throws std::runtime_error if it cannot listen.
  HttpServer(const Place& place, security::Trust* trust, Handler handler);
  ~HttpServer();

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace baton::http
