// Owns OpenSSL's keys and certificates, and converts them to and from PEM. Failures throw std::runtime_error.
#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace baton::security {

template <auto Free>
struct Freer {
  void operator()(auto* object) const { Free(object); }
};
using Key = std::unique_ptr<EVP_PKEY, Freer<EVP_PKEY_free>>;
using Certificate = std::unique_ptr<X509, Freer<X509_free>>;
using Buffer = std::unique_ptr<BIO, Freer<BIO_free>>;

// `text` must outlive the buffer.
Buffer reading(std::string_view text);
Buffer writing();
std::string contents(const Buffer& buffer);

// Throws OpenSSL's latest error unless `succeeded`.
void require(bool succeeded, std::string_view doing);

// ECDSA P-256.
Key generate_key();

// With SHA-256. A statement must begin with words that say what it is, so that it cannot be taken for another.
std::string sign(const Key& key, std::string_view statement);
bool verify(const Certificate& signer, std::string_view statement, std::string_view signature);

// HMAC-SHA-256.
inline constexpr size_t kSealBytes = 32;
std::string seal(std::string_view secret, std::string_view statement);
bool is_sealed(std::string_view secret, std::string_view statement, std::string_view shown);

Key parse_key(std::string_view pem);
Certificate parse_certificate(std::string_view pem);
// One or more, as in a ca.crt while one authority replaces another.
std::vector<Certificate> parse_certificates(std::string_view pem);
std::string to_pem(const Key& key);
std::string to_pem(const Certificate& certificate);
std::string to_pem(X509* certificate);

}  // namespace baton::security
