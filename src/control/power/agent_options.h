// What may be passed to a fence agent. Agents take options that run programs, write files, or make them report "off"
// without looking, and they put some values into command lines unquoted. So only these lists get through.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

namespace baton::control {

// Together they say which device is meant.
inline constexpr auto kAddressOptions =
    std::to_array<std::string_view>({"ip", "ipport", "plug", "switch", "systems_uri", "target"});
inline constexpr auto kOtherOptions = std::to_array<std::string_view>({"auth",
                                                                       "cipher",
                                                                       "inet4_only",
                                                                       "inet6_only",
                                                                       "ipmitool_timeout",
                                                                       "lanplus",
                                                                       "login_timeout",
                                                                       "power_timeout",
                                                                       "power_wait",
                                                                       "privlvl",
                                                                       "shell_timeout",
                                                                       "snmp_auth_prot",
                                                                       "snmp_priv_prot",
                                                                       "snmp_sec_level",
                                                                       "snmp_version",
                                                                       "ssh",
                                                                       "ssl",
                                                                       "ssl_insecure",
                                                                       "ssl_secure",
                                                                       "username"});
// Only a credentials file may have these. It may have "username" too.
inline constexpr auto kSecretOptions =
    std::to_array<std::string_view>({"community", "hexadecimal_kg", "identity_file", "password", "snmp_priv_passwd"});

inline bool is_device_option(std::string_view key) {
  return std::ranges::count(kAddressOptions, key) + std::ranges::count(kOtherOptions, key) > 0;
}

// One word to any shell, and no flag to any program.
inline bool is_plain_value(std::string_view value) {
  constexpr std::string_view kAllowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-:/@[]";
  constexpr size_t kLongest = 128;
  return !value.empty() && value.size() <= kLongest && !value.starts_with('-') &&
         value.find_first_not_of(kAllowed) == std::string_view::npos;
}

inline bool is_agent_name(std::string_view name) {
  return name.starts_with("fence_") && is_plain_value(name) &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string_view::npos;
}

// The two whose devices can name their machine.
inline constexpr std::string_view kIpmiAgent = "fence_ipmilan";
inline constexpr std::string_view kRedfishAgent = "fence_redfish";

// Those of fence-agents 4.12 that drive one machine's BMC. They take a `plug` without a word, and switch no outlet by
// it.
inline bool is_bmc_agent(std::string_view name) {
  constexpr auto kOthers = std::to_array<std::string_view>(
      {"fence_alom", "fence_amt", "fence_amt_ws", "fence_drac", "fence_idrac", "fence_imm", "fence_rsa", "fence_rsb"});
  const bool is_ilo = name.starts_with("fence_ilo") && name != "fence_ilo_moonshot";
  return is_ilo || name.starts_with(kIpmiAgent) || name == kRedfishAgent || std::ranges::count(kOthers, name) > 0;
}

}  // namespace baton::control
