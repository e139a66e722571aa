// Copies all of a cluster's records from its store to a file, and back. It needs nothing but etcd's own API.
#pragma once

#include <filesystem>

#include "base/ids.h"
#include "store/etcd_store.h"

namespace baton::cli {

struct BackupSummary {
  ClusterId cluster;
  size_t vms = 0;
  size_t hosts = 0;
};

// Each throws Error if the store does not answer within `patience`.

// The value under one key, which is empty if there is none.
std::string read_value(const store::EtcdStore::Options& store, const std::string& key, Duration patience);
// The file holds the store as it was at one revision, and appears only when it is whole. It must not exist yet.
BackupSummary back_up(const store::EtcdStore::Options& store, const std::filesystem::path& file, Duration patience);
// Refused if the store holds any VM, or another cluster. It may be repeated if it was interrupted.
BackupSummary restore(const store::EtcdStore::Options& store, const std::filesystem::path& file, Duration patience);

}  // namespace baton::cli
