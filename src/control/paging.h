// Fills one page of a list. The token is the last name that was looked at, so a page costs the same anywhere.
#pragma once

#include <algorithm>
#include <string>

#include "baton/v1/api.pb.h"

namespace baton::control {

inline size_t page_size(const v1::Page& page) {
  return page.size() == 0 ? 100 : std::min(page.size(), 1000u);
}

// `sorted` is a set of names, or a map by name. `add` is given each name and returns whether it matched.
// Returns the next page's token. A page may be short, since only so many are looked at. For items that can be
// large, `add` counts their size in `bytes`.
std::string fill_page(const auto& sorted, const v1::Page& page, auto add, const size_t* bytes = nullptr) {
  // This leaves most of the 4 MiB that a gRPC client takes by default for the last item.
  constexpr size_t kEnoughBytes = 256 << 10;
  constexpr size_t kMostLookedAt = 10'000;
  const auto name_of = [](const auto& entry) -> const std::string& {
    if constexpr (requires { entry.first; }) {
      return entry.first;
    } else {
      return entry;
    }
  };
  const auto fill = [&](auto entry, auto end) -> std::string {
    for (size_t added = 0, looked_at = 0; entry != end; ++entry) {
      added += add(name_of(*entry));
      if (added < page_size(page) && ++looked_at < kMostLookedAt && (!bytes || *bytes < kEnoughBytes)) continue;
      return std::next(entry) == end ? "" : name_of(*entry);
    }
    return "";
  };
  if (!page.reverse()) return fill(sorted.upper_bound(page.token()), sorted.end());
  const auto after_first = page.token().empty() ? sorted.end() : sorted.lower_bound(page.token());
  return fill(std::make_reverse_iterator(after_first), sorted.rend());
}

}  // namespace baton::control
