// What a seed stands for in the study of convergence: one VM, how it misbehaves, and the link that it must cross.
#pragma once

#include "tests/simulator/alone.h"

namespace baton::study {

struct Case {
  // How it was drawn. That says nothing certain of how it ends: every family straddles the border.
  std::string_view family;
  simulator::Alone alone;
};

Case draw_case(uint64_t seed);

}  // namespace baton::study
