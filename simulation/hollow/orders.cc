// Reads an order from each line, and writes an answer to it.
#include "simulation/hollow/orders.h"

#include <google/protobuf/util/json_util.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "base/log.h"

namespace baton::hollow {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::local::stream_protocol;
using Obey = std::function<std::string(const Order&)>;

constexpr size_t kLongestLine = 4096;

asio::awaitable<void> converse(stream_protocol::socket& client, const Obey& obey) {
  std::string input;
  for (;;) {
    const size_t length =
        co_await asio::async_read_until(client, asio::dynamic_buffer(input, kLongestLine), '\n', use_awaitable);
    Order order;
    const bool parsed = google::protobuf::util::JsonStringToMessage(input.substr(0, length), &order).ok();
    input.erase(0, length);
    const std::string answer = (parsed ? obey(order) : "that is not an Order of baton/hollow.proto") + "\n";
    co_await asio::async_write(client, asio::buffer(answer), use_awaitable);
  }
}

asio::awaitable<void> accept(stream_protocol::acceptor acceptor, Obey obey) {
  for (;;) {
    stream_protocol::socket client = co_await acceptor.async_accept(use_awaitable);
    try {
      co_await converse(client, obey);
    } catch (const boost::system::system_error& error) {
      log::debug("the giver of orders left", {{"why", error.what()}});
    }
  }
}

}  // namespace

void serve_orders(asio::io_context& io, const std::filesystem::path& path, Obey obey) {
  std::filesystem::remove(path);
  stream_protocol::acceptor acceptor{io, stream_protocol::endpoint{path.string()}};
  permissions(path, std::filesystem::perms::owner_all);
  asio::co_spawn(io, accept(std::move(acceptor), std::move(obey)), asio::detached);
}

}  // namespace baton::hollow
