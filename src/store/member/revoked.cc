// Applies the list to other members, and hands it to etcd.
#include "store/member/revoked.h"

#include <openssl/pem.h>

#include <array>

#include "security/pem.h"

namespace baton::member {
namespace {

using security::Freer;
using security::require;
using Number = std::unique_ptr<BIGNUM, Freer<BN_free>>;

bool is_from_authority(const security::Certificate& certificate) {
  std::array<char, 64> unit{};
  X509_NAME_get_text_by_NID(X509_get_issuer_name(certificate.get()), NID_organizationalUnitName, unit.data(),
                            unit.size());
  return std::string_view{unit.data()} == "authority";
}

void add_to(X509_CRL* list, const std::string& serial, ASN1_TIME* since) {
  BIGNUM* parsed = nullptr;
  require(BN_hex2bn(&parsed, serial.c_str()) != 0, "parse a serial number");
  const Number number{parsed};
  const std::unique_ptr<ASN1_INTEGER, Freer<ASN1_INTEGER_free>> integer{BN_to_ASN1_INTEGER(number.get(), nullptr)};
  std::unique_ptr<X509_REVOKED, Freer<X509_REVOKED_free>> entry{X509_REVOKED_new()};
  require(integer && entry && X509_REVOKED_set_serialNumber(entry.get(), integer.get()) &&
              X509_REVOKED_set_revocationDate(entry.get(), since) && X509_CRL_add0_revoked(list, entry.release()),
          "list a revoked certificate");
}

}  // namespace

bool is_revoked_member(const Revoked& revoked, std::string_view certificate) try {
  if (revoked.empty()) return false;
  const security::Certificate parsed = security::parse_certificate(certificate);
  return revoked.contains(security::serial_number(parsed)) || !is_from_authority(parsed);
} catch (const std::runtime_error&) {
  return true;
}

// etcd looks only at the serial numbers, and not at who signed the list or when.
std::string to_revocation_list(const Revoked& revoked, const security::Certificates& signer) {
  const std::unique_ptr<X509_CRL, Freer<X509_CRL_free>> list{X509_CRL_new()};
  const std::unique_ptr<ASN1_TIME, Freer<ASN1_TIME_free>> since{ASN1_TIME_set(nullptr, 0)};
  const security::Certificate issuer = security::parse_certificate(signer.certificate);
  require(list && since && X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) &&
              X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(issuer.get())) &&
              X509_CRL_set1_lastUpdate(list.get(), since.get()),
          "make a revocation list");
  for (const std::string& serial : revoked) add_to(list.get(), serial, since.get());
  const security::Buffer pem = security::writing();
  require(X509_CRL_sign(list.get(), security::parse_key(signer.key).get(), EVP_sha256()) > 0 &&
              PEM_write_bio_X509_CRL(pem.get(), list.get()),
          "sign a revocation list");
  return security::contents(pem);
}

}  // namespace baton::member
