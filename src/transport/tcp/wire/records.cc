// The format is that of RFC 8446, sections 4.6, 5.2, 5.4 and 6.
#include "transport/tcp/wire/records.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "transport/tcp/wire/frame.h"

namespace baton::transport {
namespace {

constexpr std::byte kAlert{SSL3_RT_ALERT};
constexpr std::byte kHandshake{SSL3_RT_HANDSHAKE};
constexpr std::byte kData{SSL3_RT_APPLICATION_DATA};
constexpr size_t kHeaderSize = SSL3_RT_HEADER_LENGTH;
constexpr size_t kLeastBody = 1 + RecordKeys::kTagSize;
// They cost time, and no peer's budget counts them. OpenSSL allows as many.
constexpr int kMostWithoutContent = 32;

constexpr std::array<std::byte, 5> key_update(int request) {
  return {std::byte{SSL3_MT_KEY_UPDATE}, {}, {}, std::byte{1}, static_cast<std::byte>(request)};
}

constexpr std::array<std::byte, kHeaderSize> header_for(size_t body) {
  return {kData, std::byte{3}, std::byte{3}, static_cast<std::byte>(body >> 8), static_cast<std::byte>(body)};
}

[[noreturn]] void fail(const std::string& why) {
  throw ConnectionError("TLS failed: " + why);
}

// In OpenSSL's words, as during the handshake. A client hears only afterwards that its certificate was refused.
[[noreturn]] void on_alert(std::span<const std::byte> alert) {
  if (alert.size() != 2) fail("an alert is garbled");
  const int description = std::to_integer<int>(alert[1]);
  if (description == SSL_AD_CLOSE_NOTIFY) throw ConnectionError("the peer closed the connection");
  const char* reason = ERR_reason_error_string(ERR_PACK(ERR_LIB_SSL, 0, SSL_AD_REASON_OFFSET + description));
  fail(reason ? reason : "an alert of an unknown kind");
}

}  // namespace

size_t Records::seal(Pieces pieces, std::span<std::byte> into) {
  size_t size = 0;
  if (std::exchange(owes_key_update_, false) || out_.records() + 1 >= records_a_key_) {
    static constexpr auto kUpdate = key_update(SSL_KEY_UPDATE_NOT_REQUESTED);
    size = seal(kHandshake, std::array{std::span<const std::byte>{kUpdate}}, into);
    out_.update();
  }
  return size + seal(kData, pieces, into.subspan(size));
}

size_t Records::seal(std::byte type, Pieces pieces, std::span<std::byte> into) {
  size_t body = kLeastBody;
  for (const std::span<const std::byte> piece : pieces) body += piece.size();
  BATON_CHECK(body <= kLeastBody + kLargestContent && kHeaderSize + body <= into.size());
  std::ranges::copy(header_for(body), into.begin());
  out_.seal(into.first(kHeaderSize), pieces, type, into.subspan(kHeaderSize, body));
  return kHeaderSize + body;
}

std::optional<Records::Opened> Records::open(std::span<std::byte> bytes) {
  if (bytes.size() < kHeaderSize) return std::nullopt;
  const std::span<const std::byte> header = bytes.first(kHeaderSize);
  const size_t body = std::to_integer<size_t>(header[3]) << 8 | std::to_integer<size_t>(header[4]);
  if (!std::ranges::equal(header, header_for(body))) fail("a record is not encrypted");
  if (body < kLeastBody || body > kLeastBody + kLargestContent) fail("a record has an impossible length");
  if (bytes.size() < kHeaderSize + body) return std::nullopt;
  if (!in_.open(header, bytes.subspan(kHeaderSize, body))) fail("decryption failed or bad record mac");

  // The content is followed by its type, and by any number of zeros.
  std::span<const std::byte> content = bytes.subspan(kHeaderSize, body - RecordKeys::kTagSize);
  while (content.size() > 1 && content.back() == std::byte{0}) content = content.first(content.size() - 1);
  const std::byte type = content.back();
  content = content.first(content.size() - 1);
  if (type == kAlert) on_alert(content);
  if (type != kData && type != kHandshake) fail("a record is of an unknown type");
  if (type == kHandshake) on_handshake_message(std::exchange(content, {}));
  records_without_content_ = content.empty() ? records_without_content_ + 1 : 0;
  if (records_without_content_ > kMostWithoutContent) fail("too many records are empty");
  return Opened{kHeaderSize + body, content};
}

// Each must have a record to itself, as every library gives it. No session is ever resumed, so tickets are of no use.
void Records::on_handshake_message(std::span<const std::byte> message) {
  if (!message.empty() && message.front() == std::byte{SSL3_MT_NEWSESSION_TICKET}) return;
  const bool asks_for_ours = std::ranges::equal(message, key_update(SSL_KEY_UPDATE_REQUESTED));
  if (!asks_for_ours && !std::ranges::equal(message, key_update(SSL_KEY_UPDATE_NOT_REQUESTED))) {
    fail("unexpected message");
  }
  owes_key_update_ |= asks_for_ours;
  in_.update();
}

}  // namespace baton::transport
