// None of these calls depends on what a peer has sent, so only a lack of memory could fail them.
#include "transport/tcp/wire/record_keys.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include <string>

#include "base/check.h"

namespace baton::transport {
namespace {

const unsigned char* octets(const std::byte* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

unsigned char* octets(std::byte* bytes) {
  return reinterpret_cast<unsigned char*>(bytes);
}

// HKDF-Expand-Label, with no context.
void expand(RecordKeys::Secret& secret, std::string label, std::span<unsigned char> into) {
  static EVP_KDF* const kdf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, security::Freer<EVP_KDF_CTX_free>> context{EVP_KDF_CTX_new(kdf)};
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256";
  std::string prefix = "tls13 ";
  const std::array parameters{OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
                              OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
                              OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
                              OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
                              OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
                              OSSL_PARAM_construct_end()};
  BATON_CHECK(context && EVP_KDF_derive(context.get(), into.data(), into.size(), parameters.data()) == 1);
}

}  // namespace

RecordKeys::RecordKeys(Use use, const Secret& traffic_secret) : use_(use), secret_(traffic_secret) {
  derive_key();
}

RecordKeys::~RecordKeys() {
  OPENSSL_cleanse(secret_.data(), secret_.size());
}

void RecordKeys::derive_key() {
  static const EVP_CIPHER* const aes = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
  std::array<unsigned char, 16> key{};
  expand(secret_, "key", key);
  expand(secret_, "iv", iv_);
  BATON_CHECK(cipher_ && aes);
  BATON_CHECK(EVP_CipherInit_ex2(cipher_.get(), aes, key.data(), nullptr, use_ == Use::kSealing, nullptr) == 1);
  OPENSSL_cleanse(key.data(), key.size());
  records_ = 0;
}

void RecordKeys::update() {
  Secret next{};
  expand(secret_, "traffic upd", next);
  secret_ = next;
  OPENSSL_cleanse(next.data(), next.size());
  derive_key();
}

void RecordKeys::begin_record(std::span<const std::byte> header) {
  auto nonce = iv_;
  for (size_t byte = 0; byte < sizeof records_; ++byte) {
    nonce[nonce.size() - 1 - byte] ^= static_cast<unsigned char>(records_ >> (8 * byte));
  }
  ++records_;
  BATON_CHECK(EVP_CipherInit_ex2(cipher_.get(), nullptr, nullptr, nonce.data(), /*enc=*/-1, nullptr) == 1);
  crypt(header, nullptr);
}

// With nowhere to go, the bytes are only authenticated.
void RecordKeys::crypt(std::span<const std::byte> from, std::byte* to) {
  int count = 0;
  const int result = EVP_CipherUpdate(cipher_.get(), octets(to), &count, octets(from.data()), std::ssize(from));
  BATON_CHECK(result == 1 && count == std::ssize(from));
}

void RecordKeys::seal(std::span<const std::byte> header, Pieces pieces, std::byte type, std::span<std::byte> body) {
  BATON_CHECK(use_ == Use::kSealing);
  begin_record(header);
  for (const std::span<const std::byte> piece : pieces) {
    BATON_CHECK(piece.size() < body.size());
    crypt(piece, body.data());
    body = body.subspan(piece.size());
  }
  BATON_CHECK(body.size() == sizeof type + kTagSize);
  crypt({&type, 1}, body.data());
  unsigned char* const tag = octets(body.last(kTagSize).data());
  int count = 0;
  BATON_CHECK(EVP_CipherFinal_ex(cipher_.get(), tag, &count) == 1);
  BATON_CHECK(EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) == 1);
}

bool RecordKeys::open(std::span<const std::byte> header, std::span<std::byte> body) {
  BATON_CHECK(use_ == Use::kOpening && body.size() > kTagSize);
  begin_record(header);
  crypt(body.first(body.size() - kTagSize), body.data());
  unsigned char* const tag = octets(body.last(kTagSize).data());
  BATON_CHECK(EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag) == 1);
  int count = 0;
  return EVP_CipherFinal_ex(cipher_.get(), tag, &count) == 1;
}

}  // namespace baton::transport
