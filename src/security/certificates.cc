// Loads and saves a certificate directory, and checks that its files belong together.
#include "security/certificates.h"

#include <absl/strings/str_cat.h>
#include <sys/stat.h>

#include <algorithm>
#include <ranges>
#include <stdexcept>

#include "security/files.h"
#include "security/pem.h"

namespace baton::security {
namespace {

void require_no_intermediate(const Certificates& files) {
  const std::vector<Certificate> chain = parse_certificates(files.certificate);
  for (const Certificate& issuer : chain | std::views::drop(1)) {
    const auto is_it = [&](const Certificate& trusted) { return X509_cmp(trusted.get(), issuer.get()) == 0; };
    if (std::ranges::any_of(parse_certificates(files.authority), is_it)) continue;
    throw std::runtime_error("tls.crt has an intermediate authority, but must be signed directly by one in ca.crt");
  }
}

}  // namespace

Certificates load_certificates(const std::filesystem::path& directory) try {
  Certificates loaded{.authority = read_file(directory / kAuthorityFile),
                      .certificate = read_file(directory / kCertificateFile),
                      .key = read_file(directory / kKeyFile)};
  const Certificate certificate = parse_certificate(loaded.certificate);
  require(X509_check_private_key(certificate.get(), parse_key(loaded.key).get()), "match the key to the certificate");
  const std::optional<Identity> identity = identity_of(certificate.get());
  if (!identity) throw std::runtime_error("the certificate names no role of Baton's");
  require_no_intermediate(loaded);
  loaded.identity = *identity;
  return loaded;
} catch (const std::runtime_error& error) {
  throw std::runtime_error("cannot use the certificates in " + directory.string() + ": " + error.what() +
                           "; make them with `baton certs`");
}

std::string validity_problem(const std::filesystem::path& directory) {
  if (directory.empty()) return "";
  const Certificate certificate = parse_certificate(load_certificates(directory).certificate);
  const bool early = X509_cmp_current_time(X509_get0_notBefore(certificate.get())) > 0;
  if (!early && X509_cmp_current_time(X509_get0_notAfter(certificate.get())) > 0) return "";
  const Buffer limit = writing();
  ASN1_TIME_print(limit.get(), early ? X509_get0_notBefore(certificate.get()) : X509_get0_notAfter(certificate.get()));
  return absl::StrCat("the certificate in ", directory.string(), early ? " is valid only from " : " has expired, on ",
                      contents(limit),
                      ", going by this machine's clock; correct the clock or, if it is right, issue a ",
                      "new certificate with `baton certs`");
}

void save_certificates(const std::filesystem::path& directory, const Certificates& certificates) {
  std::filesystem::create_directories(directory);
  replace_file(directory / kAuthorityFile, certificates.authority, kPublic);
  replace_file(directory / kKeyFile, certificates.key, kPrivate);
  replace_file(directory / kCertificateFile, certificates.certificate, kPublic);
}

// The latest time alone would not do: files that are replaced one after another often get the same.
Edition edition_of(const std::filesystem::path& directory) {
  Edition edition;
  for (const char* name : {kAuthorityFile, kCertificateFile, kKeyFile}) {
    struct stat file {};
    if (::stat((directory / name).c_str(), &file) != 0) continue;
    absl::StrAppend(&edition, file.st_ino, " ", file.st_size, " ", file.st_mtim.tv_sec, ".", file.st_mtim.tv_nsec);
    absl::StrAppend(&edition, " ", file.st_uid, " ", file.st_gid, " ", file.st_mode, ";");
  }
  return edition;
}

}  // namespace baton::security
