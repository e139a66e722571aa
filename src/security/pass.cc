// Signs and verifies passes with OpenSSL's CMS.
#include "security/pass.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>
#include <openssl/cms.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "security/pem.h"

namespace baton::security {
namespace {

using Message = std::unique_ptr<CMS_ContentInfo, Freer<CMS_ContentInfo_free>>;

// Followed by seconds since 1970. Nothing else that the key signs can be taken for this.
constexpr char kStatement[] = "Baton web pass until ";

// The certificate of whoever signed it, if OpenSSL trusts them. What they signed goes to `content`.
X509* verify(const Message& message, const std::string& authority, const Buffer& content) {
  const std::unique_ptr<X509_STORE, Freer<X509_STORE_free>> trusted{X509_STORE_new()};
  const auto add = [&](const Certificate& each) { return X509_STORE_add_cert(trusted.get(), each.get()) == 1; };
  if (!message || !trusted || !std::ranges::all_of(parse_certificates(authority), add) ||
      !X509_STORE_set_purpose(trusted.get(), X509_PURPOSE_SSL_CLIENT) ||
      sk_CMS_SignerInfo_num(CMS_get0_SignerInfos(message.get())) != 1 ||
      !CMS_verify(message.get(), nullptr, trusted.get(), nullptr, content.get(), CMS_BINARY)) {
    return nullptr;
  }
  X509* signer = nullptr;
  CMS_SignerInfo_get0_algs(sk_CMS_SignerInfo_value(CMS_get0_SignerInfos(message.get()), 0), nullptr, &signer, nullptr,
                           nullptr);
  return signer;
}

}  // namespace

std::string make_pass(const Certificates& holder, WallTime expires_at) {
  const std::string statement = absl::StrCat(kStatement, std::chrono::system_clock::to_time_t(expires_at));
  const Message message{CMS_sign(parse_certificate(holder.certificate).get(), parse_key(holder.key).get(), nullptr,
                                 reading(statement).get(), CMS_BINARY | CMS_NOATTR | CMS_USE_KEYID)};
  const Buffer encoded = writing();
  require(message && i2d_CMS_bio(encoded.get(), message.get()), "sign a pass");
  return absl::WebSafeBase64Escape(contents(encoded));
}

std::optional<Pass> check_pass(const std::string& text, const std::string& authority) {
  std::string encoded;
  if (!absl::WebSafeBase64Unescape(text, &encoded)) return std::nullopt;
  const auto* bytes = reinterpret_cast<const unsigned char*>(encoded.data());
  const Buffer content = writing();
  const Message message{d2i_CMS_ContentInfo(nullptr, &bytes, std::ssize(encoded))};
  X509* signer = verify(message, authority, content);
  const auto holder = identity_of(signer);
  // Left behind, an error would be blamed on this thread's next TLS call.
  ERR_clear_error();

  const std::string statement = contents(content);
  absl::string_view rest = statement;
  uint32_t seconds = 0;
  if (!holder || !absl::ConsumePrefix(&rest, kStatement) || !absl::SimpleAtoi(rest, &seconds)) return std::nullopt;
  const WallTime expires_at = std::chrono::system_clock::from_time_t(seconds);
  const WallTime now = std::chrono::system_clock::now();
  if (expires_at <= now || expires_at > now + kLongestPass + std::chrono::hours{1}) return std::nullopt;
  return Pass{*holder, expires_at, to_pem(signer)};
}

}  // namespace baton::security
