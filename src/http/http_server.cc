// A listener that bounds its connections, each of which reads one request at a time with Beast.
#include "http/http_server.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <map>
#include <thread>

#include "base/address.h"
#include "base/log.h"
#include "base/units.h"
#include "security/pass.h"

namespace baton::http {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr size_t kMostConnections = 128;
// A browser opens six.
constexpr int kMostConnectionsOfACaller = 64;
constexpr uint32_t kLargestRequest = 8192;
// For a request and its response together, however steadily the client trickles.
constexpr Duration kExchangeTimeout = 10s;

// The controller's certificates as they were at one time.
struct Tls {
  explicit Tls(const security::Certificates& certificates) {
    SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_3_VERSION);
    context.use_certificate_chain(asio::buffer(certificates.certificate));
    context.use_private_key(asio::buffer(certificates.key), asio::ssl::context::pem);
  }

  asio::ssl::context context{asio::ssl::context::tls_server};
};

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(tcp::socket socket, std::shared_ptr<Tls> tls, const security::Trust* trust,
             const HttpServer::Handler& handler)
      : socket_(std::move(socket)),
        deadline_(socket_.get_executor()),
        tls_(std::move(tls)),
        trust_(trust),
        handler_(handler) {}

  void start() {
    renew_deadline();
    if (!tls_) return read();
    secure_.emplace(socket_, tls_->context)
        .async_handshake(asio::ssl::stream_base::server, [self = shared_from_this()](error_code error) {
          if (!error) self->read();
        });
  }

  void close() {
    error_code ignored;
    socket_.close(ignored);
  }

  // As in Request, for its last one.
  const std::string& caller() const { return caller_; }

 private:
  void renew_deadline() {
    deadline_.expires_after(kExchangeTimeout);
    deadline_.async_wait([weak = weak_from_this()](error_code cancelled) {
      if (const auto self = weak.lock(); self && !cancelled) self->close();
    });
  }

  void read() {
    parser_.emplace().header_limit(kLargestRequest);
    const auto done = [self = shared_from_this()](error_code error, size_t) { self->on_request(error); };
    secure_ ? http::async_read_header(*secure_, buffer_, *parser_, done)
            : http::async_read_header(socket_, buffer_, *parser_, done);
  }

  void on_request(error_code error) {
    if (error == http::error::end_of_stream || (error && error.category() != kHttpErrors)) return;
    if (error) return write({400, "text/plain", "Cannot read the request: " + error.message() + "\n"}, false);
    const auto& request = parser_->get();
    if (request.method() != http::verb::get) return write({405, "text/plain", "Only GET is allowed.\n"}, false);
    if (!parser_->is_done()) return write({400, "text/plain", "A request may not have a body.\n"}, false);
    caller_ = caller_of(request[http::field::authorization]);
    handler_({std::string{request.target()}, caller_},
             [self = shared_from_this(), keep = request.keep_alive()](std::function<Response()> make) mutable {
               // The last owner must be on the server's thread.
               const auto executor = self->socket_.get_executor();
               asio::post(executor, [self = std::move(self), make, keep] { self->write(make(), keep); });
             });
  }

  std::string caller_of(std::string_view authorization) {
    constexpr std::string_view kScheme = "Bearer ";
    if (!tls_) return "anonymous";
    if (!authorization.starts_with(kScheme)) return "";
    if (authorization != authorization_) {
      authorization_ = authorization;
      pass_ = security::check_pass(authorization_.substr(kScheme.size()), trust_->own()->files.authority);
      holder_ = pass_ ? trust_->track(pass_->certificate) : nullptr;
    }
    using enum security::Role;
    const bool good = pass_ && holder_ && (pass_->holder.role == kViewer || pass_->holder.role == kOperator) &&
                      std::chrono::system_clock::now() < pass_->expires_at && trust_->objection_to(*holder_).empty();
    return good ? to_string(holder_->identity) : "";
  }

  void write(Response response, bool keep_alive) {
    response_ = {static_cast<http::status>(response.status), 11, std::move(response.body)};
    response_.set(http::field::content_type, response.content_type);
    response_.set(http::field::cache_control, "no-store");
    response_.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
    response_.set("X-Content-Type-Options", "nosniff");
    response_.keep_alive(keep_alive);
    response_.prepare_payload();
    const auto done = [self = shared_from_this(), keep_alive](error_code error, size_t) {
      if (error || !keep_alive) return;
      self->renew_deadline();
      self->read();
    };
    secure_ ? http::async_write(*secure_, response_, done) : http::async_write(socket_, response_, done);
  }

  static inline const auto& kHttpErrors = make_error_code(http::error::end_of_stream).category();

  tcp::socket socket_;
  asio::steady_timer deadline_;
  std::shared_ptr<Tls> tls_;
  const security::Trust* trust_;
  std::optional<asio::ssl::stream<tcp::socket&>> secure_;
  const HttpServer::Handler& handler_;
  boost::beast::flat_buffer buffer_{2 * kLargestRequest};
  std::optional<http::request_parser<http::empty_body>> parser_;
  http::response<http::string_body> response_;
  // Checking a pass takes a millisecond, so the last answer is kept.
  std::string authorization_;
  std::optional<security::Pass> pass_;
  std::shared_ptr<const security::PeerCertificate> holder_;
  std::string caller_;
};

tcp::acceptor listen_on(asio::io_context& io, const HttpServer::Place& place) try {
  const auto [host, port] = split_address(place.address);
  return {io, *tcp::resolver{io}.resolve(host, port, tcp::resolver::passive).begin()};
} catch (const boost::system::system_error& error) {
  throw std::runtime_error("cannot serve " + place.what + " on " + place.address + " (" + error.code().message() +
                           "); give " + place.flag + " a free IP:PORT");
}

}  // namespace

class HttpServer::Listener {
 public:
  Listener(const HttpServer::Place& place, security::Trust* trust, Handler handler)
      : trust_(trust), handler_(std::move(handler)), acceptor_(listen_on(io_, place)) {
    follow_certificates();
    accept();
    thread_ = std::thread{[this] { io_.run(); }};
  }

  ~Listener() {
    io_.stop();
    thread_.join();
  }

 private:
  void accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (!error) admit(std::move(socket));
      // The pause leaves descriptors time to free up, and bounds the rate of handshakes.
      pause_.expires_after(error ? 100ms : 1ms);
      pause_.async_wait([this](error_code) { accept(); });
    });
  }

  void admit(tcp::socket socket) {
    connections_.remove_if([](const auto& connection) { return connection.expired(); });
    if (connections_.size() >= kMostConnections && !make_room()) return;
    follow_certificates();
    const auto connection = std::make_shared<Connection>(std::move(socket), tls_, trust_, handler_);
    connections_.push_back(connection);
    connection->start();
  }

  // Neither strangers nor one caller may keep the others out by holding connections open, so their oldest makes way.
  bool make_room() {
    std::map<std::string, int> held;
    for (const auto& connection : connections_) {
      if (const auto open = connection.lock()) ++held[open->caller()];
    }
    const auto oldest = std::ranges::find_if(connections_, [&](const auto& connection) {
      const auto open = connection.lock();
      return open && (open->caller().empty() || held[open->caller()] > kMostConnectionsOfACaller);
    });
    if (oldest == connections_.end()) return false;
    if (const auto open = oldest->lock()) open->close();
    connections_.erase(oldest);
    return true;
  }

  void follow_certificates() try {
    if (!trust_) return;
    trust_->refresh();
    const auto own = trust_->own();
    if (std::exchange(own_, own) != own) tls_ = std::make_shared<Tls>(own->files);
  } catch (const std::runtime_error& error) {
    if (!tls_) throw;
    log::warning("the web page keeps its old certificate", {{"error", error.what()}});
  }

  security::Trust* const trust_;
  const Handler handler_;
  asio::io_context io_;
  tcp::acceptor acceptor_;
  asio::steady_timer pause_{io_};
  std::shared_ptr<Tls> tls_;
  std::shared_ptr<const security::Trust::Own> own_;
  std::list<std::weak_ptr<Connection>> connections_;
  std::thread thread_;
};

HttpServer::HttpServer(const HttpServer::Place& place, security::Trust* trust, Handler handler)
    : listener_(std::make_unique<Listener>(place, trust, std::move(handler))) {}

HttpServer::~HttpServer() = default;

}  // namespace baton::http
