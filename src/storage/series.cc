// The real folder and the simulator's share these.
#include "storage/series.h"

#include <algorithm>

namespace baton::storage {
namespace {

bool is_seal(const std::optional<std::string>& content) {
  return content && content->starts_with(kSeal);
}

}  // namespace

// A listing would cost more as the folder grows, and network filesystems cache listings.
Series::Newest Series::newest(uint64_t known) const {
  uint64_t step = 1;
  for (; step != 0 && exists(known + step); step *= 2) known += step;
  while ((step /= 2) > 0) known += exists(known + step) ? step : 0;
  return {known, known == 0 ? std::nullopt : read(known)};
}

// Each round begins at a higher number. The floor is read last, so no file that the answer rests on had been deleted.
Series::Newest Series::newest_claim(uint64_t known) const {
  for (;;) {
    Newest found = newest(known);
    known = number_after(found.number, /*is_seal=*/true);
    if (is_seal(found.content) && exists(known)) continue;
    known = floor();
    if (found.number >= known) return found;
  }
}

void Series::delete_claims_before(uint64_t number) const {
  const uint64_t old_floor = floor();
  if (old_floor == 0 || old_floor >= number) return;
  const uint64_t after_seal = is_seal(read(old_floor)) ? number_after(old_floor, /*is_seal=*/true) : old_floor;
  const uint64_t first = std::max(after_seal, size_of(kKeptName) + 1);
  raise_floor(number);
  for (uint64_t old = first; old < number; ++old) remove(old);
}

}  // namespace baton::storage
