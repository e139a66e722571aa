// Words what is missing from an answer.
#include "cli/zone/zone.h"

#include <fmt/format.h>

#include <ranges>

namespace baton::cli {

std::string describe(const Missing& missing) {
  const auto& [first, why] = *missing.begin();
  if (missing.size() == 1) return fmt::format("cell {} did not answer ({})", first, why);
  return fmt::format("cells {} did not answer ({}: {})", fmt::join(missing | std::views::keys, ", "), first, why);
}

}  // namespace baton::cli
