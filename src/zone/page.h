// The zone's web page: the same files as a controller's, with each request for data passed on to the cell that it
// names.
//
//   /api/cells              their names
//   /api/WHAT?cell=NAME     as that cell's /api/WHAT (monitoring/web_page.h), or 503 if it does not answer
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>

#include "cli/zone/description.h"
#include "http/http_server.h"
#include "security/certificates.h"

namespace baton::zone {

// It calls the cells on the thread that runs `io`, which may not run again once this is destroyed.
class Page {
 public:
  Page(const std::string& address, security::Trust* trust, boost::asio::io_context& io, const cli::Cells& cells);

 private:
  struct Upstream {
    cli::Cell cell;
    size_t address = 0;
    // While the last request has failed, only one at a time is passed on, and nobody waits for it.
    std::string why_silent;
    bool is_probed = false;
    std::string authority;
    std::string pass;
    Time renew_at{};
  };

  void on_request(const http::Request& request, const http::Respond& respond);
  static boost::asio::awaitable<void> pass_on(Upstream& upstream, std::string target, http::Respond respond);

  boost::asio::io_context& io_;
  std::map<std::string, Upstream> upstreams_;
  std::optional<http::HttpServer> server_;
};

}  // namespace baton::zone
