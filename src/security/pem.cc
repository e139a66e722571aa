// OpenSSL 3.0 searches all its providers to encode each key, unless the key is of the older EC_KEY kind.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "security/pem.h"

#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>

#include <stdexcept>

namespace baton::security {
namespace {

using Digest = std::unique_ptr<EVP_MD_CTX, Freer<EVP_MD_CTX_free>>;

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

Buffer reading(std::string_view text) {
  return Buffer{BIO_new_mem_buf(text.data(), static_cast<int>(text.size()))};
}

Buffer writing() {
  return Buffer{BIO_new(BIO_s_mem())};
}

std::string contents(const Buffer& buffer) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(buffer.get(), &data);
  return {data, static_cast<size_t>(size)};
}

void require(bool succeeded, std::string_view doing) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  throw std::runtime_error("cannot " + std::string{doing} + " (" + (reason ? reason : "no reason given") + ")");
}

Key generate_key() {
  const std::unique_ptr<EC_KEY, Freer<EC_KEY_free>> pair{EC_KEY_new_by_curve_name(NID_X9_62_prime256v1)};
  Key key{EVP_PKEY_new()};
  require(pair && key && EC_KEY_generate_key(pair.get()) && EVP_PKEY_set1_EC_KEY(key.get(), pair.get()),
          "generate a key");
  return key;
}

std::string sign(const Key& key, std::string_view statement) {
  const Digest digest{EVP_MD_CTX_new()};
  auto size = static_cast<size_t>(EVP_PKEY_get_size(key.get()));
  std::string signature(size, '\0');
  require(digest && EVP_DigestSignInit(digest.get(), nullptr, EVP_sha256(), nullptr, key.get()) == 1 &&
              EVP_DigestSign(digest.get(), reinterpret_cast<unsigned char*>(signature.data()), &size,
                             bytes_of(statement), statement.size()) == 1,
          "sign a statement");
  signature.resize(size);
  return signature;
}

std::string seal(std::string_view secret, std::string_view statement) {
  std::string result(kSealBytes, '\0');
  require(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), bytes_of(statement), statement.size(),
               reinterpret_cast<unsigned char*>(result.data()), nullptr) != nullptr,
          "seal a statement");
  return result;
}

bool is_sealed(std::string_view secret, std::string_view statement, std::string_view shown) {
  return shown.size() == kSealBytes && CRYPTO_memcmp(seal(secret, statement).data(), shown.data(), kSealBytes) == 0;
}

bool verify(const Certificate& signer, std::string_view statement, std::string_view signature) {
  const Digest digest{EVP_MD_CTX_new()};
  const bool good =
      digest &&
      EVP_DigestVerifyInit(digest.get(), nullptr, EVP_sha256(), nullptr, X509_get0_pubkey(signer.get())) == 1 &&
      EVP_DigestVerify(digest.get(), bytes_of(signature), signature.size(), bytes_of(statement), statement.size()) == 1;
  // Left behind, an error would be blamed on this thread's next TLS call.
  ERR_clear_error();
  return good;
}

Key parse_key(std::string_view pem) {
  Key key{PEM_read_bio_PrivateKey(reading(pem).get(), nullptr, nullptr, nullptr)};
  require(key != nullptr, "parse the key");
  return key;
}

Certificate parse_certificate(std::string_view pem) {
  Certificate certificate{PEM_read_bio_X509(reading(pem).get(), nullptr, nullptr, nullptr)};
  require(certificate != nullptr, "parse the certificate");
  return certificate;
}

std::vector<Certificate> parse_certificates(std::string_view pem) {
  const Buffer buffer = reading(pem);
  std::vector<Certificate> certificates;
  while (X509* next = PEM_read_bio_X509(buffer.get(), nullptr, nullptr, nullptr)) certificates.emplace_back(next);
  const bool read_to_the_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  require(read_to_the_end && !certificates.empty(), "parse the authority");
  ERR_clear_error();
  return certificates;
}

std::string to_pem(const Key& key) {
  const Buffer buffer = writing();
  const EC_KEY* pair = EVP_PKEY_get0_EC_KEY(key.get());
  require(PEM_write_bio_ECPrivateKey(buffer.get(), pair, nullptr, nullptr, 0, nullptr, nullptr), "encode a key");
  return contents(buffer);
}

std::string to_pem(const Certificate& certificate) {
  return to_pem(certificate.get());
}

std::string to_pem(X509* certificate) {
  const Buffer buffer = writing();
  require(PEM_write_bio_X509(buffer.get(), certificate), "encode a certificate");
  return contents(buffer);
}

}  // namespace baton::security
