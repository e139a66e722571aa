// Parses a history, and asks the reference VM.
#include "tests/simulated_vm/history_file.h"

#include <fstream>

#include "simulation/vm/base/hash.h"
#include "simulation/vm/state/vm_state.h"

namespace baton::sim::testing {
namespace {

void add_lines(const std::filesystem::path& path, std::vector<std::string>& lines) {
  std::ifstream file(path);
  for (std::string line; std::getline(file >> std::ws, line) && !file.eof();) lines.push_back(line);
}

}  // namespace

std::vector<nlohmann::json> read_events(const std::filesystem::path& history, const std::string& kind) {
  std::vector<nlohmann::json> events;
  // The late ones first, since a line leaves them only once it is in the shared file.
  std::vector<std::string> late;
  std::error_code absent;
  for (const auto& entry : std::filesystem::directory_iterator(history.string() + ".late", absent))
    add_lines(entry.path(), late);
  std::vector<std::string> lines;
  add_lines(history, lines);
  for (const std::string& line : late) {
    if (std::ranges::count(lines, line) == 0) lines.push_back(line);
  }
  for (const std::string& line : lines) {
    if (auto event = nlohmann::json::parse(line); event.at("ev") == kind) events.push_back(std::move(event));
  }
  return events;
}

std::string expected_digest(const std::filesystem::path& history, const v1::VmSpec& spec, uint64_t step,
                            uint64_t sequence) {
  // An input that a crash lost is replaced by the next with its number.
  std::vector<wire::Input> inputs(sequence);
  for (const nlohmann::json& event : read_events(history, "input")) {
    const uint64_t number = event.at("sequence");
    if (number <= sequence) inputs[number - 1] = input_from_text(event.at("input")).value();
  }
  return to_hex(reference_digest(spec, step, inputs));
}

}  // namespace baton::sim::testing
