// What each role's certificate says, and how it is signed.
#include "security/authority.h"

#include <fcntl.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <sys/file.h>

#include <stdexcept>

#include "base/descriptor.h"
#include "base/ids.h"
#include "base/system_error.h"
#include "security/files.h"

namespace baton::security {
namespace {

using namespace std::string_literals;

constexpr std::chrono::days kAuthorityLifetime{3650};
// In seconds since 1970. A certificate must work on a machine whose clock is behind by any amount, and a later start
// would protect nothing, since its key does not exist before it is issued.
constexpr time_t kValidFrom = 0;

struct Profile {
  std::string unit;
  std::string common_name;
  std::chrono::days lifetime;
  // In OpenSSL's configuration syntax. Only a certificate with names may act as a server.
  std::string server_names;
  std::string constraints = "CA:FALSE";
  // In place of a lifetime, which would depend on this machine's clock.
  bool ends_with_issuer = false;
};

Profile profile_of(const Identity& identity, std::chrono::days lifetime) {
  Profile profile{std::string{to_string(identity.role)}, identity.name, lifetime};
  if (identity.role == Role::kHost) profile.server_names = "DNS:"s + kHostName;
  // The loopback names are for a browser on the controller's machine, or at the end of a tunnel to it.
  if (identity.role == Role::kController) profile.server_names = "DNS:localhost,IP:127.0.0.1,DNS:"s + kControllerName;
  if (identity.role == Role::kStore) {
    profile.server_names = "DNS:"s + kStoreName;
    profile.constraints = "CA:TRUE,pathlen:0";
  }
  return profile;
}

void add_extensions(X509* certificate, X509* issuer, const Profile& profile) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const auto add = [&](int nid, const std::string& value) {
    const std::unique_ptr<X509_EXTENSION, Freer<X509_EXTENSION_free>> extension{
        X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str())};
    require(extension && X509_add_ext(certificate, extension.get(), -1), "put '" + value + "' in a certificate");
  };
  const bool signs = profile.constraints.starts_with("CA:TRUE");
  const bool serves = !profile.server_names.empty();
  add(NID_basic_constraints, "critical," + profile.constraints);
  add(NID_key_usage, signs ? "critical,digitalSignature,keyCertSign" : "critical,digitalSignature");
  add(NID_subject_key_identifier, "hash");
  if (issuer == certificate) return;
  add(NID_authority_key_identifier, "keyid");
  add(NID_ext_key_usage, serves ? "clientAuth,serverAuth" : "clientAuth");
  if (serves) add(NID_subject_alt_name, profile.server_names);
}

bool add_field(X509_NAME* subject, int nid, const std::string& text) {
  const auto* bytes = reinterpret_cast<const unsigned char*>(text.c_str());
  return X509_NAME_add_entry_by_NID(subject, nid, MBSTRING_UTF8, bytes, -1, -1, 0);
}

bool set_expiry(X509* certificate, X509* issuer, const Profile& profile) {
  ASN1_TIME* const end = X509_getm_notAfter(certificate);
  if (X509_gmtime_adj(end, std::chrono::seconds{profile.lifetime}.count()) == nullptr) return false;
  // It is no good once its issuer has expired, so its date must not say that it is.
  const bool is_cut_short = profile.ends_with_issuer || ASN1_TIME_compare(end, X509_get0_notAfter(issuer)) > 0;
  return !is_cut_short || X509_set1_notAfter(certificate, X509_get0_notAfter(issuer));
}

// With no `issuer`, the certificate is its own.
Certificate sign(const Profile& profile, const Key& key, X509* issuer, const Key& issuer_key) {
  Certificate owned{X509_new()};
  X509* certificate = owned.get();
  if (issuer == nullptr) issuer = certificate;
  uint64_t serial = 0;
  require(certificate && RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1 &&
              ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial | 1) &&
              X509_set_version(certificate, X509_VERSION_3) &&
              ASN1_TIME_set(X509_getm_notBefore(certificate), kValidFrom) && set_expiry(certificate, issuer, profile) &&
              add_field(X509_get_subject_name(certificate), NID_organizationalUnitName, profile.unit) &&
              add_field(X509_get_subject_name(certificate), NID_commonName, profile.common_name) &&
              X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) &&
              X509_set_pubkey(certificate, key.get()),
          "make a certificate for " + profile.common_name);
  add_extensions(certificate, issuer, profile);
  require(X509_sign(certificate, issuer_key.get(), EVP_sha256()) > 0, "sign a certificate");
  return owned;
}

Descriptor lock_directory(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  Descriptor lock{::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (!lock || ::flock(lock.get(), LOCK_EX) != 0) {
    throw_system_error("cannot lock " + directory.string());
  }
  return lock;
}

}  // namespace

Authority Authority::open(const std::filesystem::path& directory, Role role) {
  const std::string name = role == Role::kStore || role == Role::kStoreClient ? "store" : "cluster";
  const std::filesystem::path home = directory / "authorities";
  const std::filesystem::path certificate_file = home / (name + ".crt");
  const std::filesystem::path key_file = home / (name + ".key");
  // Two callers at once must not each make their own.
  const Descriptor lock = lock_directory(home);
  if (!std::filesystem::exists(certificate_file)) {
    const Key key = generate_key();
    const Profile profile{"authority", "Baton " + name, kAuthorityLifetime, "", "CA:TRUE"};
    replace_file_durably(key_file, to_pem(key), kPrivate);
    replace_file_durably(certificate_file, to_pem(sign(profile, key, nullptr, key)), kPublic);
  }
  return Authority{read_file(certificate_file), read_file(key_file)};
}

Authority::Authority(std::string certificate, const std::string& key)
    : pem_(std::move(certificate)), certificate_(parse_certificate(pem_)), key_(parse_key(key)) {}

Certificates Authority::issue(const Identity& identity, std::chrono::days lifetime) const {
  if (!is_valid_name(identity.name)) {
    throw std::runtime_error("'" + identity.name + "' is not a valid name: use up to 63 letters, digits and -_.");
  }
  const Key key = generate_key();
  return {pem_, to_pem(sign(profile_of(identity, lifetime), key, certificate_.get(), key_)), to_pem(key), identity};
}

std::filesystem::path directory_of(const std::filesystem::path& directory, const Identity& identity) {
  return directory / (std::string{to_string(identity.role)} + "-" + identity.name);
}

void issue_certificates(const std::filesystem::path& directory, Role role, const std::vector<std::string>& names,
                        std::chrono::days lifetime) {
  const Authority authority = Authority::open(directory, role);
  for (const std::string& name : names) {
    const Certificates issued = authority.issue({role, name}, lifetime);
    save_certificates(directory_of(directory, issued.identity), issued);
  }
}

std::string issue_for_etcd(const Certificates& member, const std::string& ip, const std::vector<std::string>& names) {
  const Key key = generate_key();
  Profile profile{
      .unit = "store", .common_name = kEtcdCommonName, .server_names = "IP:" + ip, .ends_with_issuer = true};
  for (const std::string& name : names) profile.server_names += ",DNS:" + name;
  const Certificate issuer = parse_certificate(member.certificate);
  return to_pem(sign(profile, key, issuer.get(), parse_key(member.key))) + member.certificate + to_pem(key);
}

}  // namespace baton::security
