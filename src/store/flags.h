// The flags that say how to reach the store, for the controller and for the command line's backups.
#pragma once

#include <CLI/CLI.hpp>

#include "settings/flags.h"
#include "store/etcd_store.h"

namespace baton::store {

struct Flags {
  EtcdStore::Options options;
  bool etcd_insecure = false;

  // Returns --store.
  CLI::Option* add_to(CLI::App& app) {
    auto* members = settings::add_addresses(app, "--store", options.members, "The store's members");
    auto* own = app.add_option("--store-certs", options.certificates, "A store-client's certificate directory");
    own->type_name("DIR");
    // Saves running baton-store; no difference in speed was measured. Off by default, since a stock etcd lets a member
    // vote with an old disk. Turn it on if someone already operates an etcd and guards against that
    // (journal/rebuilding-store-members.md).
    auto* prefix = app.add_option("--etcd-prefix", options.prefix, "--store is a stock etcd: keep all keys under this");
    prefix->type_name("PREFIX/")->excludes(own);
    auto* authority = app.add_option("--etcd-ca", options.tls.authority, "The authority of that etcd's certificates");
    authority->type_name("FILE")->needs(prefix);
    auto* key = app.add_option("--etcd-key", options.tls.key, "The key of --etcd-cert")->type_name("FILE");
    auto* certificate = app.add_option("--etcd-cert", options.tls.certificate, "A client certificate for that etcd");
    key->needs(certificate->type_name("FILE")->needs(authority, key));
    // Off by default, since anyone on the path could change the records. Turn it on only for an etcd that offers no
    // TLS, on a network that you trust. Any gain in speed was not measured, and it has no journal entry.
    app.add_flag("--etcd-insecure", etcd_insecure, "That etcd has no TLS")->needs(prefix)->excludes(authority);
    return members;
  }

  // Throws std::runtime_error. `insecure`: the user has asked for no TLS anywhere.
  void check(bool insecure) const {
    if (!options.prefix.empty() && !options.prefix.ends_with('/')) {
      throw std::runtime_error("--etcd-prefix must end with '/', or it would take in other tenants' keys");
    }
    if (insecure) return;
    if (options.prefix.empty() && options.certificates.empty()) {
      throw std::runtime_error("give --store-certs DIR (make one with `baton certs --role store-client`)");
    }
    if (!options.prefix.empty() && options.tls.authority.empty() && !etcd_insecure) {
      throw std::runtime_error("give --etcd-ca FILE, or --etcd-insecure if that etcd has no TLS");
    }
  }
};

}  // namespace baton::store
