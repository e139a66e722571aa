// Switches for one round of trials.
#pragma once

#include <cstdlib>

namespace baton {
inline double read_trial(const char* name, double otherwise) {
  const char* value = std::getenv(name);
  return value ? std::atof(value) : otherwise;
}
}  // namespace baton

#define TRIAL(name, otherwise) ([] { static const double value = ::baton::read_trial(name, otherwise); return value; }())
