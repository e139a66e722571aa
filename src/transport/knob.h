// Switches for experiments, from the environment.
#pragma once
#include <cstdlib>
#define KNOB(name, usual) ([] { static const double value = std::getenv("X_" #name) ? std::atof(std::getenv("X_" #name)) : (usual); return value; }())
