// baton-reference: the digest of a VM that never moved, for checkers.
//
// Each line of input is {"spec": a VmSpec in base64, "step": N, "inputs": [the history's `input` strings, in order]}.
// Each line of output is that VM's digest, or "error" and what was wrong with the line.
#include <absl/strings/escaping.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "base/version.h"
#include "simulation/vm/base/hash.h"
#include "simulation/vm/state/vm_state.h"

namespace baton::sim {
namespace {

uint64_t digest_for(const nlohmann::json& question) {
  std::string bytes;
  v1::VmSpec spec;
  if (!absl::Base64Unescape(question.at("spec").get<std::string>(), &bytes) || !spec.ParseFromString(bytes)) {
    throw std::invalid_argument("`spec` is not a VmSpec in base64");
  }
  std::vector<wire::Input> inputs;
  for (const std::string& text : question.at("inputs").get<std::vector<std::string>>()) {
    const std::optional<wire::Input> input = input_from_text(text);
    if (!input) throw std::invalid_argument('"' + text + "\" is not an input");
    inputs.push_back(*input);
  }
  return reference_digest(spec, question.at("step").get<uint64_t>(), inputs);
}

}  // namespace
}  // namespace baton::sim

int main(int argc, char** argv) {
  baton::answer_version_flag("baton-reference", argc, argv);
  int status = 0;
  for (std::string line; std::getline(std::cin, line);) {
    try {
      std::cout << baton::sim::to_hex(baton::sim::digest_for(nlohmann::json::parse(line))) << std::endl;
    } catch (const std::exception& error) {
      std::cout << "error " << error.what() << std::endl;
      status = 1;
    }
  }
  return status;
}
