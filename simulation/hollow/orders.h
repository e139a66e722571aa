// The Unix socket on which a workload tells a baton-hollow process what goes wrong with its hosts.
#pragma once

#include <boost/asio/io_context.hpp>
#include <filesystem>
#include <functional>
#include <string>

#include "baton/hollow.pb.h"

namespace baton::hollow {

// Serves one client at a time, for as long as `io` runs. `obey` returns the answer. Throws if it cannot listen.
void serve_orders(boost::asio::io_context& io, const std::filesystem::path& path,
                  std::function<std::string(const Order&)> obey);

}  // namespace baton::hollow
