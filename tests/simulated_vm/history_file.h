// Reads back what a test's processes recorded.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <vector>

#include "baton/v1/spec.pb.h"

namespace baton::sim::testing {

// In the order in which they were written.
std::vector<nlohmann::json> read_events(const std::filesystem::path& history, const std::string& kind);

// The digest of a VM that never moved, after this step and the first `sequence` inputs of the history.
std::string expected_digest(const std::filesystem::path& history, const v1::VmSpec& spec, uint64_t step,
                            uint64_t sequence);

}  // namespace baton::sim::testing
