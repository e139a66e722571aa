#include "security/certificates.h"

#include <algorithm>
#include <stdexcept>

#include "security/files.h"
#include "security/pem.h"

namespace baton::security {

Certificates load_certificates(const std::filesystem::path& directory) try {
  Certificates loaded{.authority = read_file(directory / kAuthorityFile),
                      .certificate = read_file(directory / kCertificateFile),
                      .key = read_file(directory / kKeyFile)};
  const Certificate certificate = parse_certificate(loaded.certificate);
  require(X509_check_private_key(certificate.get(), parse_key(loaded.key).get()), "match the key to the certificate");
  const std::optional<Identity> identity = identity_of(certificate.get());
  if (!identity) throw std::runtime_error("the certificate names no role of Baton's");
  loaded.identity = *identity;
  return loaded;
} catch (const std::runtime_error& error) {
  throw std::runtime_error("cannot use the certificates in " + directory.string() + ": " + error.what() +
                           "; make them with `baton certs`");
}

void save_certificates(const std::filesystem::path& directory, const Certificates& certificates) {
  std::filesystem::create_directories(directory);
  replace_file(directory / kAuthorityFile, certificates.authority, kPublic);
  replace_file(directory / kKeyFile, certificates.key, kPrivate);
  replace_file(directory / kCertificateFile, certificates.certificate, kPublic);
}

std::filesystem::file_time_type last_changed(const std::filesystem::path& directory) {
  auto latest = std::filesystem::file_time_type::min();
  for (const char* file : {kAuthorityFile, kCertificateFile, kKeyFile}) {
    std::error_code missing;
    latest = std::max(latest, std::filesystem::last_write_time(directory / file, missing));
  }
  return latest;
}

}  // namespace baton::security
