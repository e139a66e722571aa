// A thread ends with its lookup. There are never more than there are names.
#include "transport/tcp/wire/resolver.h"

#include <boost/asio/post.hpp>
#include <thread>

#include "base/address.h"
#include "transport/tcp/wire/socket.h"

namespace baton::transport {
namespace {

constexpr size_t kMostLookups = 256;

Resolver::Answer resolve(const std::string& address) try {
  const HostAndPort parts = split_address(address);
  boost::asio::io_context unused;
  Resolver::Answer answer;
  for (const auto& entry : boost::asio::ip::tcp::resolver{unused}.resolve(parts.host, parts.port)) {
    answer.endpoints.push_back(entry.endpoint());
  }
  return answer;
} catch (const std::exception& error) {
  return {.error = error.what()};
}

}  // namespace

Resolver::Resolver(boost::asio::io_context& io, OnAnswer on_answer) : io_(io), on_answer_(std::move(on_answer)) {
  mailbox_->resolver = this;
}

Resolver::~Resolver() {
  const std::scoped_lock lock{mailbox_->mutex};
  mailbox_->resolver = nullptr;
}

void Resolver::look_up(const std::string& address) try {
  if (!under_way_.insert(address).second) return;
  if (under_way_.size() > kMostLookups) return post(address, {.error = "too many lookups are under way"});
  std::thread{[mailbox = mailbox_, address] {
    Answer answer = resolve(address);
    const std::scoped_lock lock{mailbox->mutex};
    if (mailbox->resolver) mailbox->resolver->post(address, std::move(answer));
  }}.detach();
} catch (const std::system_error& error) {
  post(address, {.error = error.what()});
}

void Resolver::post(const std::string& address, Answer answer) {
  boost::asio::post(io_, lifetime_.guard([this, address, answer = std::move(answer)] {
    under_way_.erase(address);
    on_answer_(address, answer);
  }));
}

}  // namespace baton::transport
