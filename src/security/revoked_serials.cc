// The file has a serial number on each line, as `openssl x509 -noout -serial` prints it.
#include "security/revoked_serials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "security/files.h"

namespace baton::security {
namespace {

// A serial number has at most 40 digits.
constexpr size_t kLongestWordShown = 48;

std::string normalized(absl::string_view serial) {
  while (absl::ConsumePrefix(&serial, "0")) continue;
  return absl::AsciiStrToUpper(serial);
}

}  // namespace

std::string serial_number(const Certificate& certificate) {
  const std::unique_ptr<BIGNUM, Freer<BN_free>> number{
      ASN1_INTEGER_to_BN(X509_get0_serialNumber(certificate.get()), nullptr)};
  char* digits = number ? BN_bn2hex(number.get()) : nullptr;
  require(digits != nullptr, "read a serial number");
  std::string serial = normalized(digits);
  OPENSSL_free(digits);
  return serial;
}

Serials read_revoked(const std::filesystem::path& certificates) {
  const std::filesystem::path file = certificates / "revoked";
  Serials revoked;
  if (certificates.empty() || !exists(file)) return revoked;
  const std::string text = read_file(file);
  for (absl::string_view word : absl::StrSplit(text, absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty())) {
    absl::ConsumePrefix(&word, "\xEF\xBB\xBF");
    absl::ConsumePrefix(&word, "serial=");
    const std::string serial = normalized(word);
    if (serial.empty() || !std::ranges::all_of(serial, absl::ascii_isxdigit)) {
      throw std::runtime_error(file.string() +
                               " must hold only serial numbers, in hexadecimal, one on each line, but has '" +
                               absl::CHexEscape(word.substr(0, kLongestWordShown)) + "'");
    }
    revoked.insert(serial);
  }
  return revoked;
}

RevokedSerials::RevokedSerials(std::filesystem::path certificates)
    : certificates_(std::move(certificates)), serials_(read_revoked(certificates_)) {}

Serials RevokedSerials::read() {
  const std::lock_guard lock{mutex_};
  try {
    serials_ = read_revoked(certificates_);
  } catch (const std::runtime_error& error) {
    if (std::exchange(error_, error.what()) != error.what()) {
      log::error("keeping the old list of revoked certificates", {{"error", error.what()}});
    }
    return serials_;
  }
  error_.clear();
  return serials_;
}

bool RevokedSerials::covers(std::string_view chain) try {
  const Serials serials = read();
  return !serials.empty() && std::ranges::any_of(parse_certificates(chain), [&](const Certificate& each) {
    return serials.contains(serial_number(each));
  });
} catch (const std::runtime_error&) {
  return true;
}

}  // namespace baton::security
