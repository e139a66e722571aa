#pragma once
#include <cstdlib>
#define KNOB(n, d) ([] { static const int v = std::getenv(#n) ? std::atoi(std::getenv(#n)) : d; return v; }())
