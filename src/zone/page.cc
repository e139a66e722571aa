// One connection for each request that is passed on, with a pass that is made from the cell's certificate.
#include "zone/page.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <nlohmann/json.hpp>

#include "base/address.h"
#include "monitoring/page_files.h"
#include "security/pass.h"

namespace baton::zone {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::awaitable;
using asio::use_awaitable;
using monitoring::refusal;

// A controller that has no store says so sooner. The page gives up after two of these.
constexpr Duration kLongestExchange = 3500ms;
constexpr Duration kRenewPassEvery = 1min;
// Far longer, since clocks differ.
constexpr std::chrono::hours kPassLastsFor{12};

awaitable<http::Response> exchange(auto& stream, const std::string& target, const std::string& pass) {
  beast::http::request<beast::http::empty_body> request{beast::http::verb::get, target, 11};
  request.set(beast::http::field::authorization, "Bearer " + pass);
  request.keep_alive(false);
  co_await beast::http::async_write(stream, request, use_awaitable);
  beast::flat_buffer buffer;
  beast::http::response<beast::http::string_body> answer;
  co_await beast::http::async_read(stream, buffer, answer, use_awaitable);
  http::Response response;
  response.status = answer.result_int();
  response.body = std::move(answer.body());
  co_return response;
}

// With no `authority` there is no TLS.
awaitable<http::Response> get(std::string address, std::string target, std::string authority, std::string pass) {
  const auto executor = co_await asio::this_coro::executor;
  const HostAndPort place = split_address(address);
  asio::ip::tcp::resolver resolver(executor);
  const auto endpoints = co_await resolver.async_resolve(place.host, place.port, use_awaitable);
  beast::tcp_stream socket(executor);
  socket.expires_after(kLongestExchange);
  co_await socket.async_connect(endpoints, use_awaitable);
  if (authority.empty()) co_return co_await exchange(socket, target, pass);
  asio::ssl::context tls(asio::ssl::context::tlsv13_client);
  tls.add_certificate_authority(asio::buffer(authority));
  tls.set_verify_mode(asio::ssl::verify_peer);
  tls.set_verify_callback(asio::ssl::host_name_verification(security::kControllerName));
  beast::ssl_stream<beast::tcp_stream&> secure(socket, tls);
  co_await secure.async_handshake(asio::ssl::stream_base::client, use_awaitable);
  co_return co_await exchange(secure, target, pass);
}

std::string cell_in(const std::string& query) {
  for (const absl::string_view pair : absl::StrSplit(query, '&')) {
    if (absl::StartsWith(pair, "cell=")) return std::string{pair.substr(pair.find('=') + 1)};
  }
  return "";
}

void answer(const http::Respond& respond, http::Response response) {
  respond([response = std::move(response)] { return response; });
}

}  // namespace

Page::Page(const std::string& address, security::Trust* trust, asio::io_context& io, const cli::Cells& cells)
    : io_(io) {
  for (const auto& [name, cell] : cells) {
    if (cell.web.empty()) throw std::runtime_error(fmt::format("--web needs the 'web' addresses of cell {}", name));
    upstreams_[name].cell = cell;
  }
  server_.emplace(http::HttpServer::Place{address, "the web page", "--web"}, trust,
                  std::bind_front(&Page::on_request, this));
}

void Page::on_request(const http::Request& request, const http::Respond& respond) {
  if (std::optional<http::Response> response = monitoring::file_or_refusal(request))
    return answer(respond, *std::move(response));
  const std::pair<std::string, std::string> target = absl::StrSplit(request.target, '?');
  if (target.first == "/api/cells") {
    auto names = nlohmann::json::array();
    for (const auto& [name, upstream] : upstreams_) names.push_back(name);
    return answer(respond, {.body = names.dump()});
  }
  const auto upstream = upstreams_.find(cell_in(target.second));
  if (upstream == upstreams_.end()) return answer(respond, refusal(404, "the zone has no such cell"));
  asio::co_spawn(io_, pass_on(upstream->second, request.target, respond), asio::detached);
}

awaitable<void> Page::pass_on(Upstream& upstream, std::string target, http::Respond respond) {
  const bool is_probe = !upstream.why_silent.empty();
  if (is_probe) answer(std::exchange(respond, nullptr), refusal(503, upstream.why_silent));
  if (is_probe && std::exchange(upstream.is_probed, true)) co_return;
  const std::vector<std::string>& addresses = upstream.cell.web;
  std::optional<http::Response> response;
  std::string why;
  const Time give_up = Time::clock::now() + kLongestExchange;
  for (size_t tries = 0; !response && tries < addresses.size() && Time::clock::now() < give_up; ++tries) {
    const size_t tried = upstream.address;
    try {
      if (!upstream.cell.access.certs.empty() && Time::clock::now() >= upstream.renew_at) {
        const security::Certificates own = security::load_certificates(upstream.cell.access.certs);
        upstream.pass = security::make_pass(own, std::chrono::system_clock::now() + kPassLastsFor);
        upstream.authority = own.authority;
        upstream.renew_at = Time::clock::now() + kRenewPassEvery;
      }
      response = co_await get(addresses[tried], target, upstream.authority, upstream.pass);
      if (response->status == 401 || response->status == 503) {
        why = nlohmann::json::parse(std::exchange(response, std::nullopt)->body).value("error", "");
        throw std::runtime_error(why);
      }
    } catch (const std::exception& error) {
      const auto* system = dynamic_cast<const boost::system::system_error*>(&error);
      why = fmt::format("the cell does not answer ({}: {})", addresses[tried],
                        system ? system->code().message() : error.what());
      upstream.address = (tried + 1) % addresses.size();
    }
  }
  upstream.why_silent = response ? "" : why;
  upstream.is_probed &= !is_probe;
  if (respond) answer(respond, response.value_or(refusal(503, why)));
}

}  // namespace baton::zone
