#include "security/lean_openssl.h"

#include <absl/strings/str_split.h>
#include <openssl/core_dispatch.h>
#include <openssl/provider.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "base/check.h"

namespace baton::security {
namespace {

// To read one key, OpenSSL 3.0 compares every name of every decoder with every name of every kind of key, under locks
// that all threads share. So its own provider is put behind one that lists only these. "DER" is the outer wrapping.
constexpr std::array<absl::string_view, 4> kDecoded = {"EC", "RSA", "ED25519", "DER"};
constexpr std::array<absl::string_view, 5> kKeys = {"EC", "RSA", "ED25519", "X25519", "HMAC"};
constexpr char kProviderName[] = "baton-lean";

// Never destroyed: gRPC's threads outlive main.
struct Provider {
  OSSL_PROVIDER* full = OSSL_PROVIDER_load(OSSL_LIB_CTX_new(), "default");
  std::vector<OSSL_ALGORITHM> decoders = only(OSSL_OP_DECODER, kDecoded);
  std::vector<OSSL_ALGORITHM> keys = only(OSSL_OP_KEYMGMT, kKeys);

  std::vector<OSSL_ALGORITHM> only(int operation, std::span<const absl::string_view> wanted) const {
    BATON_CHECK(full != nullptr);
    std::vector<OSSL_ALGORITHM> chosen;
    int no_cache = 0;
    for (const auto* each = OSSL_PROVIDER_query_operation(full, operation, &no_cache); each->algorithm_names; ++each) {
      const absl::string_view name = *absl::StrSplit(each->algorithm_names, ':').begin();
      if (std::ranges::count(wanted, name) > 0) chosen.push_back(*each);
    }
    chosen.push_back({});
    return chosen;
  }
};

const Provider& provider() {
  static const auto* const instance = new Provider;
  return *instance;
}

const OSSL_ALGORITHM* query_operation(void* /*context*/, int operation, int* no_cache) {
  const OSSL_ALGORITHM* all = OSSL_PROVIDER_query_operation(provider().full, operation, no_cache);
  if (operation == OSSL_OP_DECODER) return provider().decoders.data();
  return operation == OSSL_OP_KEYMGMT ? provider().keys.data() : all;
}

int get_capabilities(void* /*context*/, const char* capability, OSSL_CALLBACK* callback, void* argument) {
  return OSSL_PROVIDER_get_capabilities(provider().full, capability, callback, argument);
}

int start_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*in*/, const OSSL_DISPATCH** out,
                   void** context) {
  static const std::array<OSSL_DISPATCH, 3> kFunctions{{
      {OSSL_FUNC_PROVIDER_QUERY_OPERATION, reinterpret_cast<void (*)()>(query_operation)},
      {OSSL_FUNC_PROVIDER_GET_CAPABILITIES, reinterpret_cast<void (*)()>(get_capabilities)},
      {},
  }};
  *out = kFunctions.data();
  *context = OSSL_PROVIDER_get0_provider_ctx(provider().full);
  return 1;
}

void on_new_session(void* parent, void* /*data*/, CRYPTO_EX_DATA* /*all*/, int /*index*/, long /*number*/,
                    void* /*pointer*/) {
  SSL* session = static_cast<SSL*>(parent);
  // Nobody resumes a session, and each ticket costs another reading of the caller's certificate.
  SSL_set_num_tickets(session, 0);
  // An idle connection holds no buffers, and the peer has the authority's certificate already.
  SSL_set_mode(session, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
}

}  // namespace

void make_openssl_lean() {
  // Before the default context is touched, since loading a provider there takes the locks that this needs.
  provider();
  BATON_CHECK(OSSL_PROVIDER_add_builtin(nullptr, kProviderName, start_provider) == 1);
  BATON_CHECK(OSSL_PROVIDER_load(nullptr, kProviderName) != nullptr);
  BATON_CHECK(SSL_get_ex_new_index(0, nullptr, on_new_session, nullptr, nullptr) >= 0);
}

}  // namespace baton::security
