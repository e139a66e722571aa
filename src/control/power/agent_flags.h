// A device's options that are either on or off.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <optional>
#include <string>

namespace baton::control {

inline constexpr auto kFlagOptions =
    std::to_array<const char*>({"inet4_only", "inet6_only", "lanplus", "ssh", "ssl", "ssl_insecure", "ssl_secure"});

// Nothing if it is not given, or not as one of the words that the agents know. `options` maps names to values.
std::optional<bool> flag_in(const auto& options, const std::string& name) {
  const auto option = options.find(name);
  const std::string word = option == options.end() ? "" : absl::AsciiStrToLower(option->second);
  if (word == "1" || word == "yes" || word == "on" || word == "true") return true;
  if (word == "0" || word == "no" || word == "off" || word == "false") return false;
  return std::nullopt;
}

// Empty if there is none. An agent would ignore such a flag, or obey one of two that disagree.
std::string problem_with_flags(const auto& options) {
  for (const char* name : kFlagOptions) {
    if (options.count(name) > 0 && !flag_in(options, name).has_value())
      return std::string(name) + " must be 1, yes, on or true; or 0, no, off or false";
  }
  const auto is_on = [&](const char* name) { return flag_in(options, name).value_or(false); };
  if (is_on("inet4_only") && is_on("inet6_only")) return "inet4_only and inet6_only cannot both be on";
  if (is_on("ssl_secure") && is_on("ssl_insecure")) return "ssl_secure and ssl_insecure cannot both be on";
  if ((is_on("ssl_secure") || is_on("ssl_insecure")) && !flag_in(options, "ssl").value_or(true))
    return "ssl cannot be off while ssl_secure or ssl_insecure is on";
  return "";
}

}  // namespace baton::control
