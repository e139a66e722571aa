// Follows a certificate directory, and checks expiry, revocation and the authority.
#include "security/trust.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/provider.h>

#include <algorithm>

#include "security/files.h"
#include "security/pem.h"

namespace baton::security {
namespace {

// OpenSSL 3.0 spends most of a certificate's parsing on finding a decoder for its key. In a context with no
// algorithms it gives that up at once, and still reads every other field.
Certificate parse_without_key(const std::string& pem) {
  static OSSL_LIB_CTX* const no_algorithms = [] {
    OSSL_LIB_CTX* context = OSSL_LIB_CTX_new();
    OSSL_PROVIDER_load(context, "null");
    return context;
  }();
  X509* certificate = X509_new_ex(no_algorithms, nullptr);
  const bool parsed = PEM_read_bio_X509(reading(pem).get(), &certificate, nullptr, nullptr) != nullptr;
  Certificate owned{certificate};
  ERR_clear_error();
  return parsed ? std::move(owned) : nullptr;
}

WallTime expiry_of(const X509* certificate) {
  // The clock's range ends in 2262, and some authorities write 9999 for "never".
  constexpr time_t kLatest = std::chrono::seconds{std::chrono::years{280}}.count();
  std::tm time{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time) != 1) return {};
  return std::chrono::system_clock::from_time_t(std::min(::timegm(&time), kLatest));
}

std::string serial_of(const X509* certificate) {
  const ASN1_INTEGER* serial = X509_get0_serialNumber(certificate);
  const auto* bytes = reinterpret_cast<const char*>(ASN1_STRING_get0_data(serial));
  return absl::AsciiStrToUpper(absl::BytesToHexString({bytes, static_cast<size_t>(ASN1_STRING_length(serial))}));
}

std::string encoded(const X509_NAME* name) {
  const unsigned char* bytes = nullptr;
  size_t size = 0;
  return X509_NAME_get0_der(name, &bytes, &size) == 1 ? std::string{bytes, bytes + size} : "";
}

bool is_signed_by(X509_STORE* authorities, const std::string& pem, unsigned long flags = 0) {
  const Certificate certificate{PEM_read_bio_X509(reading(pem).get(), nullptr, nullptr, nullptr)};
  const std::unique_ptr<X509_STORE_CTX, Freer<X509_STORE_CTX_free>> check{X509_STORE_CTX_new()};
  const bool ready =
      certificate && check && X509_STORE_CTX_init(check.get(), authorities, certificate.get(), nullptr) == 1;
  if (ready) X509_STORE_CTX_set_flags(check.get(), flags);
  const bool good = ready && X509_verify_cert(check.get()) == 1;
  // Left behind, an error would be blamed on this thread's next TLS call.
  ERR_clear_error();
  return good;
}

}  // namespace

std::optional<CertificateSummary> summarize(const std::string& pem) {
  const Certificate certificate = parse_without_key(pem);
  const std::optional<Identity> identity = identity_of(certificate.get());
  if (!identity) return std::nullopt;
  return CertificateSummary{*identity, serial_of(certificate.get()), expiry_of(certificate.get()),
                            encoded(X509_get_issuer_name(certificate.get()))};
}

std::optional<WallTime> chain_expiry(const std::string& pem) try {
  WallTime first = WallTime::max();
  for (const Certificate& each : parse_certificates(pem)) first = std::min(first, expiry_of(each.get()));
  return first;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

std::optional<WallTime> file_expiry(const std::filesystem::path& path) try {
  return chain_expiry(read_file(path));
} catch (const std::runtime_error&) {
  return std::nullopt;
}

std::array<std::string, 2> revocation_names(const CertificateSummary& certificate) {
  const std::string holder = to_string(certificate.identity);
  return {holder, holder + ":" + certificate.serial};
}

struct Trust::State : Own {
  Edition edition;
  // The authorities that have not expired, as PEM and as OpenSSL wants them, and when the next will.
  std::set<std::string> authorities;
  std::unique_ptr<X509_STORE, Freer<X509_STORE_free>> store{X509_STORE_new()};
  WallTime reload_at = WallTime::max();
  std::set<std::string> authority_names;
  // The latest expiry among the others. If the clock is set back before it, that authority is good again.
  WallTime reload_before = WallTime::min();
  // Rises whenever an authority goes.
  uint64_t version = 1;
  // Until then, a peer may turn up whose handshake relied on the authority that went.
  std::chrono::steady_clock::time_point verify_all_until = std::chrono::steady_clock::time_point::min();
};

Trust::Trust(std::filesystem::path directory) : directory_(std::move(directory)), state_(load(nullptr)) {}

std::shared_ptr<const Trust::State> Trust::load(const State* previous) const {
  auto state = std::make_shared<State>();
  state->edition = edition_of(directory_);
  state->files = load_certificates(directory_);
  const std::optional<CertificateSummary> own = summarize(state->files.certificate);
  require(own && state->store, "read the certificate");
  state->certificate = *own;
  state->key = parse_key(state->files.key);
  state->authority_expires_at = WallTime::max();
  X509_STORE_set_flags(state->store.get(), X509_V_FLAG_NO_CHECK_TIME);
  for (const Certificate& authority : parse_certificates(state->files.authority)) {
    const WallTime expires_at = expiry_of(authority.get());
    state->authority_expires_at = std::min(state->authority_expires_at, expires_at);
    if (expires_at <= std::chrono::system_clock::now()) {
      state->reload_before = std::max(state->reload_before, expires_at);
      continue;
    }
    state->reload_at = std::min(state->reload_at, expires_at);
    state->authorities.insert(to_pem(authority));
    state->authority_names.insert(encoded(X509_get_subject_name(authority.get())));
    require(X509_STORE_add_cert(state->store.get(), authority.get()) == 1, "trust the authority");
  }
  if (previous == nullptr) return state;
  const bool one_went = !std::ranges::includes(state->authorities, previous->authorities);
  state->version = previous->version + (one_went ? 1 : 0);
  state->verify_all_until =
      one_went ? std::chrono::steady_clock::now() + kLongestUnchecked : previous->verify_all_until;
  return state;
}

void Trust::refresh() {
  const std::shared_ptr<const State> previous = state();
  const WallTime now = std::chrono::system_clock::now();
  if (edition_of(directory_) == previous->edition && previous->reload_before <= now && now < previous->reload_at)
    return;
  try {
    std::shared_ptr<const State> next = load(previous.get());
    const std::scoped_lock lock{mutex_};
    if (state_ == previous) state_ = std::move(next);
  } catch (const std::runtime_error&) {
    // The next call tries again. If the files stay unusable, the alert on expiry says so in time.
    return;
  }
}

std::shared_ptr<const Trust::State> Trust::state() const {
  const std::scoped_lock lock{mutex_};
  return state_;
}

std::shared_ptr<const Trust::Own> Trust::own() const {
  return state();
}

void Trust::set_revoked(std::set<std::string> names) {
  const std::scoped_lock lock{mutex_};
  revoked_ = std::move(names);
}

std::shared_ptr<const PeerCertificate> Trust::track(std::string pem) const {
  const std::optional<CertificateSummary> summary = summarize(pem);
  if (!summary) return nullptr;
  auto peer = std::make_shared<PeerCertificate>();
  static_cast<CertificateSummary&>(*peer) = *summary;
  peer->pem = std::move(pem);
  const std::shared_ptr<const State> current = state();
  // A handshake also accepts one from an intermediate authority, which no later check could verify.
  const bool is_direct = current->authority_names.contains(peer->issuer);
  if (is_direct && std::chrono::steady_clock::now() > current->verify_all_until)
    peer->verified_under = current->version;
  return peer;
}

bool Trust::is_revoked(const CertificateSummary& certificate) const {
  const std::scoped_lock lock{mutex_};
  const auto is_listed = [this](const std::string& name) { return revoked_.contains(name); };
  return !revoked_.empty() && std::ranges::any_of(revocation_names(certificate), is_listed);
}

std::optional<CertificateSummary> Trust::signer_of(std::string_view statement, std::string_view signature,
                                                   const std::string& pem) const {
  const std::optional<CertificateSummary> signer = summarize(pem);
  if (!signer || is_revoked(*signer)) return std::nullopt;
  if (!is_signed_by(state()->store.get(), pem, X509_V_FLAG_NO_CHECK_TIME)) return std::nullopt;
  return verify(parse_certificate(pem), statement, signature) ? signer : std::nullopt;
}

std::string Trust::objection_to(const PeerCertificate& peer) const {
  const auto objection = [&](const char* what) { return "the certificate of " + to_string(peer.identity) + what; };
  if (peer.expires_at < std::chrono::system_clock::now())
    return objection(" has expired; issue a new one, or correct the clock of the machine that refused it");
  if (is_revoked(peer)) return objection(" was revoked; see `baton revocation list`");
  const std::shared_ptr<const State> current = state();
  if (peer.verified_under == current->version) return "";
  if (!is_signed_by(current->store.get(), peer.pem)) {
    return objection(" is from an authority that is no longer trusted, or from an intermediate one; issue a new one");
  }
  peer.verified_under = current->version;
  return "";
}

}  // namespace baton::security
