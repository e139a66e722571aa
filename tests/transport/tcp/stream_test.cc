// The TLS records that a Stream writes, as plain OpenSSL sees them.
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <random>

#include "security/authority.h"
#include "tests/support/scratch.h"
#include "transport/tcp/outbox.h"

namespace baton::transport {
namespace {

using ::testing::ElementsAre;

class Records : public ::testing::Test {
 protected:
  void connect(uint64_t records_a_key = Stream::kRecordsAKey) {
    security::issue_certificates(scratch_.path(), security::Role::kHost, {"a"});
    TlsContext context{security::directory_of(scratch_.path(), {security::Role::kHost, "a"}), HostName{"a"}};
    std::array<int, 2> ends{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    far_end_ = Descriptor{ends[1]};
    stream.emplace(Socket{Descriptor{ends[0]}, ""}, context.session(TlsContext::Side::kClient), records_a_key);
    peer_ = context.session(TlsContext::Side::kServer);
    SSL_set_fd(peer_.get(), far_end_.get());
    for (int turn = 0; turn < 4; ++turn) {
      stream->socket().receive();
      stream->shake_hands();
      stream->socket().flush();
      SSL_do_handshake(peer_.get());
    }
    ASSERT_TRUE(stream->shake_hands() && SSL_is_init_finished(peer_.get()));
    SSL_set_msg_callback_arg(peer_.get(), &seen_);
    SSL_set_msg_callback(peer_.get(), [](int, int, int type, const void* message, size_t, SSL*, void* seen) {
      if (type == SSL3_RT_HANDSHAKE && *static_cast<const char*>(message) == SSL3_MT_KEY_UPDATE) {
        static_cast<std::vector<std::string>*>(seen)->emplace_back("new key");
      }
    });
  }

  // The content of each record.
  std::vector<std::string> arrived() {
    stream->socket().flush();
    std::array<char, Stream::kLargestWrite> bytes{};
    for (size_t count = 0; SSL_read_ex(peer_.get(), bytes.data(), bytes.size(), &count) == 1;) {
      seen_.emplace_back(bytes.data(), count);
    }
    return seen_;
  }

  std::optional<Stream> stream;

 private:
  testing::Scratch scratch_;
  Descriptor far_end_;
  TlsSession peer_;
  std::vector<std::string> seen_;
};

TEST_F(Records, AKeyIsReplacedBeforeItHasHadTooMany) {
  connect(/*records_a_key=*/3);
  for (const std::string_view text : {"a", "b", "c", "d", "e", "f", "g"}) {
    stream->write(std::array{std::as_bytes(std::span{text})});
  }
  EXPECT_THAT(arrived(), ElementsAre("a", "b", "new key", "c", "d", "e", "new key", "f", "g"));
}

TEST_F(Records, ScatteredPagesShareThem) {
  connect();
  constexpr size_t kPage = 4096;
  std::string pages(10 * kPage, 0);
  std::ranges::generate(pages, std::mt19937(1));
  Outgoing frame{.header = "header"};
  for (size_t at = 0; const size_t run : {1, 1, 3, 1, 4}) {
    frame.payload.push_back(std::as_bytes(std::span{pages}).subspan(at, run * kPage));
    at += run * kPage;
  }
  Outbox outbox;
  outbox.push(frame);
  outbox.write_to(*stream);
  const std::vector<std::string> expected{"header", pages.substr(0, 4 * kPage), pages.substr(4 * kPage, 4 * kPage),
                                          pages.substr(8 * kPage)};
  EXPECT_TRUE(arrived() == expected);
}

}  // namespace
}  // namespace baton::transport
