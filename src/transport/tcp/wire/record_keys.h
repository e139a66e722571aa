// The keys of one direction of a TLS 1.3 connection with AES-128-GCM (RFC 8446, sections 5.2, 5.3 and 7). OpenSSL does
// all of the cryptography.
#pragma once

#include <openssl/evp.h>

#include <array>
#include <span>

#include "security/pem.h"

namespace baton::transport {

using Pieces = std::span<const std::span<const std::byte>>;

class RecordKeys {
 public:
  enum class Use { kSealing, kOpening };
  using Secret = std::array<unsigned char, 32>;
  static constexpr size_t kTagSize = 16;

  RecordKeys(Use use, const Secret& traffic_secret);
  RecordKeys(RecordKeys&&) = delete;
  ~RecordKeys();

  // How many records this key has had. Each has a nonce of its own.
  uint64_t records() const { return records_; }
  // Goes on to the next key, as a KeyUpdate says.
  void update();

  // `body` has room for exactly the pieces, the type and the tag. A piece may change meanwhile, and is read only once.
  void seal(std::span<const std::byte> header, Pieces pieces, std::byte type, std::span<std::byte> body);
  // Decrypts all but the tag in place. False if it is not authentic, and none of it may then be used.
  [[nodiscard]] bool open(std::span<const std::byte> header, std::span<std::byte> body);

 private:
  void derive_key();
  void begin_record(std::span<const std::byte> header);
  void crypt(std::span<const std::byte> from, std::byte* to);

  const Use use_;
  Secret secret_;
  std::array<unsigned char, 12> iv_{};
  uint64_t records_ = 0;
  const std::unique_ptr<EVP_CIPHER_CTX, security::Freer<EVP_CIPHER_CTX_free>> cipher_{EVP_CIPHER_CTX_new()};
};

}  // namespace baton::transport
