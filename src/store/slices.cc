// Samples by hash, so that the sample changes only as fast as the keys do.
#include "store/slices.h"

#include <fmt/ranges.h>
#include <xxhash.h>

namespace baton::store {
namespace {

// On average. Nine slices in ten then fit one page.
constexpr uint64_t kKeysInSlice = 4096;
constexpr size_t kFewestSlices = 5;

}  // namespace

void KeySample::on_key(const std::string& key, bool exists) {
  if (XXH3_64bits(key.data(), key.size()) % kKeysInSlice != 0) return;
  exists ? void(keys_.insert(key)) : void(keys_.erase(key));
}

std::string KeySample::slices() const {
  return keys_.size() < kFewestSlices ? "" : fmt::format("{}", fmt::join(keys_, "\n"));
}

}  // namespace baton::store
