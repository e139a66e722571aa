// The --certs and --insecure flags that every program takes.
#pragma once

#include <CLI/App.hpp>
#include <filesystem>
#include <stdexcept>
#include <string>

namespace baton::security {

struct Flags {
  std::string certs;
  bool insecure = false;

  void add_to(CLI::App& app) {
    app.add_option("--certs", certs, "A directory with ca.crt, tls.crt and tls.key, from `baton certs`")
        ->type_name("DIR");
    // Saves certificates, handshakes and encryption. The gain was not measured; journal/short-of-cores.md says where
    // handshakes cost time. Off by default, since every check of a caller goes with it. Turn it on only to debug or
    // measure, on a network of your own.
    app.add_flag("--insecure", insecure, "No TLS: anyone who can connect can do anything");
  }

  // Empty only with --insecure, so that TLS is never off by oversight.
  std::filesystem::path directory() const {
    if (insecure == certs.empty()) return certs;
    throw std::runtime_error("give either --certs DIR (make one with `baton certs`) or --insecure");
  }
};

}  // namespace baton::security
