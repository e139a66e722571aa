// Baton's TLS records, with OpenSSL's own at the other end, as an agent of 0.3.0 has.
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <random>

#include "security/authority.h"
#include "tests/support/scratch.h"
#include "transport/tcp/wire/frame.h"
#include "transport/tcp/wire/stream.h"

namespace baton::transport {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using Side = TlsContext::Side;

std::string random_text(size_t size, unsigned seed = 1) {
  std::string text(size, 0);
  std::ranges::generate(text, std::mt19937(seed));
  return text;
}

auto one_piece(std::string_view text) {
  return std::array{std::as_bytes(std::span{text})};
}

// The parameter is Baton's side.
class AgainstOpenSsl : public ::testing::TestWithParam<Side> {
 protected:
  void SetUp() override {
    security::issue_certificates(scratch_.path(), security::Role::kHost, {"a"});
    const auto files = security::directory_of(scratch_.path(), {security::Role::kHost, "a"});
    std::array<int, 2> ends{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    far_end = Descriptor{ends[1]};
    stream.emplace(Socket{Descriptor{ends[0]}, ""}, TlsContext{files, HostName{"a"}}.session(GetParam()));

    // With OpenSSL's defaults, so a server sends tickets.
    const std::unique_ptr<SSL_CTX, security::Freer<SSL_CTX_free>> context{SSL_CTX_new(TLS_method())};
    SSL_CTX_use_certificate_file(context.get(), (files / security::kCertificateFile).c_str(), SSL_FILETYPE_PEM);
    SSL_CTX_use_PrivateKey_file(context.get(), (files / security::kKeyFile).c_str(), SSL_FILETYPE_PEM);
    peer.reset(SSL_new(context.get()));
    SSL_set_fd(peer.get(), far_end.get());
    GetParam() == Side::kClient ? SSL_set_accept_state(peer.get()) : SSL_set_connect_state(peer.get());
    for (int turn = 0; turn < 4; ++turn) {
      SSL_do_handshake(peer.get());
      stream->socket().receive();
      stream->shake_hands();
      stream->socket().flush();
    }
    ASSERT_TRUE(stream->shake_hands() && SSL_is_init_finished(peer.get()));
  }

  void peer_writes(std::string_view text) { ASSERT_EQ(SSL_write(peer.get(), text.data(), text.size()), text.size()); }
  std::string peer_reads() {
    stream->socket().flush();
    std::string text;
    std::array<char, 4096> bytes{};
    for (size_t count = 0; SSL_read_ex(peer.get(), bytes.data(), bytes.size(), &count) == 1;) {
      text.append(bytes.data(), count);
    }
    return text;
  }
  std::string reads() {
    std::string text;
    std::array<char, 1000> bytes{};
    do {
      while (const size_t count = stream->read(std::as_writable_bytes(std::span{bytes}))) {
        text.append(bytes.data(), count);
      }
    } while (stream->socket().receive());
    return text;
  }
  // What the peer would put on the wire.
  std::string sealed_by_peer(std::string_view text) {
    SSL_set0_wbio(peer.get(), BIO_new(BIO_s_mem()));
    peer_writes(text);
    char* bytes = nullptr;
    const long size = BIO_get_mem_data(SSL_get_wbio(peer.get()), &bytes);
    return {bytes, static_cast<size_t>(size)};
  }
  void arrives(std::string_view bytes) {
    ASSERT_EQ(::send(far_end.get(), bytes.data(), bytes.size(), 0), bytes.size());
  }

  testing::Scratch scratch_;
  Descriptor far_end;
  std::optional<Stream> stream;
  TlsSession peer;
};

INSTANTIATE_TEST_SUITE_P(Records, AgainstOpenSsl, ::testing::Values(Side::kClient, Side::kServer));

TEST_P(AgainstOpenSsl, BytesOfEveryLengthCrossBothWaysInPieces) {
  for (unsigned round = 0; round < 600; ++round) {
    const std::string text = random_text(round < 300 ? round + 1 : Stream::kLargestWrite - (round - 300), round);
    const auto bytes = std::as_bytes(std::span{text});
    ASSERT_EQ(stream->write(std::array{bytes.first(round / 3), bytes.subspan(round / 3)}), text.size());
    ASSERT_TRUE(peer_reads() == text);
    peer_writes(text);
    ASSERT_TRUE(reads() == text);
  }
}

TEST_P(AgainstOpenSsl, RecordsMayBeCutAnywhereAndOutgrowTheBuffer) {
  const std::string text = random_text(1'000'000);
  const std::string wire = sealed_by_peer(text);
  std::string read;
  std::mt19937 random(2);
  for (size_t at = 0, size = 0; at < wire.size(); at += size) {
    size = random() % 40 == 0 ? 150'000 : 1 + random() % (random() % 2 == 0 ? 4 : 9000);
    arrives(std::string_view{wire}.substr(at, size));
    read += reads();
  }
  EXPECT_TRUE(read == text);
}

TEST_P(AgainstOpenSsl, PaddingIsDroppedButNotTheContentsOwnZeros) {
  SSL_set_block_padding(peer.get(), 512);
  const std::string text("text\0\0\0", 7);
  peer_writes(text);
  peer_writes("more");
  EXPECT_EQ(reads(), text + "more");
}

TEST_P(AgainstOpenSsl, BothFollowAKeyUpdate) {
  for (const int request : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(peer.get(), request), 1);
    peer_writes("there");
    EXPECT_EQ(reads(), "there");
    stream->write(one_piece("back"));
    EXPECT_EQ(stream->socket().output().data().size(), request == SSL_KEY_UPDATE_REQUESTED ? 27 + 26 : 26);
    EXPECT_EQ(peer_reads(), "back");
  }
}

TEST_P(AgainstOpenSsl, ARecordThatComesAgainIsRefused) {
  const std::string wire = sealed_by_peer("once");
  arrives(wire);
  EXPECT_EQ(reads(), "once");
  arrives(wire);
  EXPECT_THAT([&] { reads(); }, ThrowsMessage<ConnectionError>(HasSubstr("bad record mac")));
}

TEST_P(AgainstOpenSsl, APeerThatSaysGoodbyeHasClosedTheConnection) {
  SSL_shutdown(peer.get());
  EXPECT_THAT([&] { reads(); }, ThrowsMessage<ConnectionError>("the peer closed the connection"));
}

constexpr RecordKeys::Secret kOurs{1};
constexpr RecordKeys::Secret kTheirs{2};

std::vector<std::byte> sealed(Records& records, std::string_view text) {
  std::vector<std::byte> wire(text.size() + Records::kOverhead);
  wire.resize(records.seal(one_piece(text), wire));
  return wire;
}

TEST(Records, NoFlippedBitGetsThrough) {
  Records sender(kOurs, kTheirs);
  const std::vector<std::byte> sound = sealed(sender, "a page of a guest's");
  for (size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    std::vector<std::byte> wire = sound;
    wire[bit / 8] ^= std::byte{1} << bit % 8;
    // So that no length is still waiting for its bytes.
    wire.resize(1 << 17);
    EXPECT_THROW(Records(kTheirs, kOurs).open(wire), ConnectionError) << bit;
  }
}

TEST(Records, AKeyIsReplacedBeforeItHasHadTooMany) {
  Records sender(kOurs, kTheirs, /*records_a_key=*/4);
  Records receiver(kTheirs, kOurs);
  std::string seen;
  for (int record = 0; record < 7; ++record) {
    std::vector<std::byte> wire = sealed(sender, "x");
    for (std::span rest{wire}; !rest.empty();) {
      const Records::Opened opened = receiver.open(rest).value();
      seen += opened.content.empty() ? 'K' : static_cast<char>(opened.content.front());
      rest = rest.subspan(opened.size);
    }
  }
  EXPECT_EQ(seen, "xxxKxxxKx");
}

TEST(Records, AFloodOfEmptyOnesIsRefused) {
  Records sender(kOurs, kTheirs);
  Records receiver(kTheirs, kOurs);
  const auto flood = [&] {
    for (int record = 0; record < 100; ++record) {
      std::vector<std::byte> wire = sealed(sender, "");
      receiver.open(wire);
    }
  };
  EXPECT_THAT(flood, ThrowsMessage<ConnectionError>(HasSubstr("too many")));
}

}  // namespace
}  // namespace baton::transport
