// What a seed stands for in the study of convergence: one VM, how it misbehaves, and the link that it must cross.
#pragma once

#include "tests/simulator/alone.h"

namespace baton::study {

struct Case {
  // How it was drawn. That says nothing certain of how it ends: every family straddles the border.
  std::string_view family;
  simulator::Alone alone;
};

enum class Suite {
  kUsual,
  // The same families, with deadlines of 20 to 100 minutes.
  kLongDeadlines,
  // Guests that outwrite the link, and then rest for long enough to move.
  kPhases,
};

Case draw_case(uint64_t seed, Suite suite = Suite::kUsual);

}  // namespace baton::study
