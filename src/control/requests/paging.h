// Fills one page of a list. The token is the last name that was looked at, so a page costs the same anywhere.
#pragma once

#include <algorithm>
#include <string>

#include "baton/v1/api.pb.h"

namespace baton::control {

inline size_t page_size(const v1::Page& page) {
  return page.size() == 0 ? 100 : std::min(page.size(), 1000u);
}

// How much of a page has been filled, for items that can be large. What is enough leaves room for the last item within
// the 4 MiB that a gRPC client takes by default.
struct PageBytes {
  size_t enough = 2 << 20;
  size_t used = 0;

  void count(const google::protobuf::MessageLite& item) { used += item.ByteSizeLong(); }
  bool full() const { return used >= enough; }
};

// `sorted` is a set of names, a set ByName, or a map by name. `add` is given each name and returns whether it matched.
// Returns the next page's token. A page may be short, since only so many are looked at. For items that can be
// large, `add` counts their size in `bytes`.
std::string fill_page(const auto& sorted, const v1::Page& page, auto add, const PageBytes& bytes = {}) {
  constexpr size_t kMostLookedAt = 10'000;
  const auto name_of = [](const auto& entry) -> const std::string& {
    if constexpr (requires { entry.first; }) {
      return entry.first;
    } else if constexpr (requires { entry->name; }) {
      return entry->name;
    } else {
      return entry;
    }
  };
  const auto fill = [&](auto entry, auto end) -> std::string {
    for (size_t added = 0, looked_at = 0; entry != end; ++entry) {
      added += add(name_of(*entry));
      if (added < page_size(page) && ++looked_at < kMostLookedAt && !bytes.full()) continue;
      return std::next(entry) == end ? "" : name_of(*entry);
    }
    return "";
  };
  if (!page.reverse()) return fill(sorted.upper_bound(page.token()), sorted.end());
  const auto after_first = page.token().empty() ? sorted.end() : sorted.lower_bound(page.token());
  return fill(std::make_reverse_iterator(after_first), sorted.rend());
}

}  // namespace baton::control
