// Serves the files in web/, which anyone may have, and the data that they show, which needs a pass.
//
//   /api/cells                         none, unlike baton-zone
//   /api/summary                       the counts of the fleet
//   /api/drains?state=RUNNING          as ListDrains and ListMigrations, but only the newest few
//   /api/migrations?state=FAILED&drain=NAME
//   /api/drain?name=NAME               as GetDrain and GetMigration
//   /api/migration?name=NAME
//   /api/pauses?drain=NAME             the pauses of the newest completed migrations
#pragma once

#include <boost/asio/io_context.hpp>

#include "control/controller.h"
#include "http/http_server.h"

namespace baton::monitoring {

// It calls `controller` on the thread that runs `io`, and does all other work on its own. Neither may run again once
// this is destroyed.
class WebPage {
 public:
  WebPage(const std::string& address, security::Trust* trust, boost::asio::io_context& io,
          control::Controller& controller);

 private:
  http::HttpServer server_;
};

}  // namespace baton::monitoring
