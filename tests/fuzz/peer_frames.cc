// Feeds a peer's bytes to the header decoder. It must find the same frames however the bytes are cut up, and
// each must survive being sent on. The same bytes then decide how copies of chunks interleave on several channels.
#include <cstring>
#include <set>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "transport/tcp/admissions.h"
#include "transport/tcp/wire/frame.h"

namespace baton::transport {
namespace {

// Each frame as it would be sent, up to the first that is refused. Payloads are left out of `bytes`.
std::vector<std::string> decode(std::string_view bytes, size_t piece) {
  std::vector<std::string> frames;
  HeaderDecoder decoder{kLargestHeader};
  try {
    while (!bytes.empty()) {
      BATON_CHECK(!decoder.space().empty() && decoder.space().size() <= kLargestHeader.count());
      const size_t count = std::min({piece, bytes.size(), decoder.space().size()});
      std::memcpy(decoder.space().data(), bytes.data(), count);
      bytes.remove_prefix(count);
      if (const auto frame = decoder.filled(count)) append_header(*frame, frames.emplace_back());
    }
  } catch (const ConnectionError&) {
    // The link would end here.
  }
  return frames;
}

const VmName kVm{"vm"};
const LinkId kLink{1};

// A VM whose state is one small window.
struct Window final : hypervisor::SharedState {
  std::vector<std::span<std::byte>> locate(const peer::Chunk& chunk) override {
    if (chunk.offset() + chunk.bytes() > bytes.size()) return {};
    const auto whole = std::span{bytes}.subspan(chunk.offset(), chunk.bytes());
    return {whole.first(whole.size() / 2), whole.subspan(whole.size() / 2)};
  }
  void before_landing(const peer::Chunk& /*chunk*/) override {}
  void after_landing(const peer::Chunk& /*chunk*/) override { ++landed; }

  std::array<std::byte, 24> bytes{};
  int landed = 0;
};

// Plays a source that may number its chunks anyhow, and checks each byte that lands against the rule: a copy writes
// only while it is admitted and no copy of its number is whole.
class Race {
 public:
  Race() {
    admissions_.admit(kVm, std::make_shared<Admission>(kLink, AttemptNumber{1}, window_));
    for (Connection& connection : connections_) {
      std::array<int, 2> ends{};
      BATON_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
      connection.far = Descriptor{ends[0]};
      connection.stream.emplace(Socket{Descriptor{ends[1]}, ""}, nullptr);
    }
  }

  void step(uint8_t what, uint8_t how) {
    if (what == UINT8_MAX) {
      admissions_.revoke(kVm);
      revoked_ = true;
      return;
    }
    Connection& connection = connections_[what % connections_.size()];
    connection.landing ? feed(connection, how) : begin(connection, what / 4, how);
    BATON_CHECK(window_->bytes == expected_ && window_->landed == counted_);
  }

 private:
  struct Connection {
    Descriptor far;
    std::optional<Stream> stream;
    std::optional<Landing> landing;
    peer::Frame frame;
    size_t fed = 0;
  };

  void begin(Connection& connection, uint8_t which, uint8_t where) {
    constexpr std::array<uint32_t, 8> kNumbers = {0, 1, 2, 3, 65, 66, kMostNumberedChunks, UINT32_MAX};
    connection.fed = 0;
    connection.frame.set_vm(kVm.value);
    connection.frame.set_attempt(which < 56 ? 1 : 2);
    peer::Chunk& chunk = *connection.frame.mutable_chunk();
    chunk.set_device(0);
    chunk.set_number(kNumbers[which % kNumbers.size()]);
    chunk.set_offset(where / 16);
    chunk.set_bytes(1 + where % 16);
    connection.landing.emplace(admissions_, kLink, connection.frame);
  }

  void feed(Connection& connection, uint8_t how) {
    const peer::Chunk& chunk = connection.frame.chunk();
    const std::vector piece(std::min<size_t>(1 + how % 8, chunk.bytes() - connection.fed), std::byte{++content_});
    BATON_CHECK(::send(connection.far.get(), piece.data(), piece.size(), 0) == std::ssize(piece));
    const bool lands = !revoked_ && connection.frame.attempt() == 1 && !whole_.contains(chunk.number());
    if (lands) std::ranges::copy(piece, &expected_[chunk.offset() + connection.fed]);
    connection.fed += piece.size();

    connection.stream->socket().receive();
    BATON_CHECK(connection.landing->read_from(*connection.stream) == (connection.fed == chunk.bytes()));
    BATON_CHECK(connection.landing->left() == chunk.bytes() - connection.fed);
    if (connection.fed < chunk.bytes()) return;
    BATON_CHECK(is_padding(connection.landing->take_frame().chunk()) == (chunk.number() != 0 && !lands));
    connection.landing.reset();
    counted_ += lands ? 1 : 0;
    if (lands && chunk.number() != 0) whole_.insert(chunk.number());
  }

  const std::shared_ptr<Window> window_ = std::make_shared<Window>();
  Admissions admissions_;
  std::array<Connection, 4> connections_;

  decltype(Window::bytes) expected_{};
  std::set<uint32_t> whole_;
  int counted_ = 0;
  bool revoked_ = false;
  uint8_t content_ = 0;
};

void race(std::span<const uint8_t> script) try {
  Race race;
  for (; script.size() >= 2; script = script.subspan(2)) race.step(script[0], script[1]);
} catch (const ConnectionError&) {
  // The link would end here.
}

}  // namespace
}  // namespace baton::transport

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using baton::transport::decode;
  google::protobuf::SetLogHandler(nullptr);
  const std::string_view bytes{reinterpret_cast<const char*>(data), size};
  const std::vector<std::string> frames = decode(bytes, SIZE_MAX);
  BATON_CHECK(decode(bytes, 1 + size % 7) == frames);
  for (const std::string& frame : frames) BATON_CHECK(decode(frame, SIZE_MAX) == std::vector{frame});
  baton::transport::race({data, size});
  return 0;
}
