// The file's format, and the order of a restore's writes: the cluster's record is erased first and written last, so
// that no controller acts on a store that is half restored.
#include "cli/backup.h"

#include <fcntl.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <xxhash.h>

#include <cstring>
#include <fstream>
#include <random>

#include "base/descriptor.h"
#include "base/steady_clock.h"
#include "cli/error.h"
#include "control/state/keys.h"
#include "control/state/timelines.h"
#include "store/checksum.h"
#include "store/database/snapshot.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;
namespace keys = control::keys;
using Contents = std::map<std::string, std::string>;

// Within a stock etcd's limits on one transaction, of 128 operations and 1.5 MiB.
constexpr size_t kPutsInOneWrite = 100;
// Baton's own etcd allows more.
constexpr size_t kPutsInOneWriteToOwnStore = 4000;
constexpr size_t kBytesInOneWrite = 256 << 10;
// Each controller that finds the store changes the cluster's record.
constexpr int kTriesToClear = 10;
using keys::kRestoring;
// What operators have been told is stored. A restore replaces only so much of it as was there when the restore began.
const std::vector<std::string> kOperatorsRecords{keys::kVm,         keys::kCordon, keys::kDrain, keys::kReceipt,
                                                 keys::kRevocation, keys::kLink,   keys::kUplink};

Error silence(Duration patience) {
  return {Exit::kUnreachable, fmt::format("the store did not answer within {}; check --store and --store-certs, and "
                                          "run the command again",
                                          to_string(patience))};
}

// Waits for each answer in turn.
class Connection : private store::Store::Follower {
 public:
  Connection(const store::EtcdStore::Options& options, Duration patience) : store_(io_, options), patience_(patience) {}

  Contents read_everything() {
    store_.follow("", *this);
    wait_until(listed_);
    return std::move(contents_);
  }

  // The transaction is repeated while its outcome is unknown, so it must be idempotent.
  store::Outcome commit(const store::Transaction& transaction) {
    const Time give_up = Time::clock::now() + patience_;
    store::Outcome outcome;
    while (outcome.kind == store::Outcome::Kind::kUnknown) {
      if (Time::clock::now() > give_up) throw silence(patience_);
      bool answered = false;
      store_.commit(transaction, [&](store::Outcome result) {
        outcome = std::move(result);
        answered = true;
      });
      while (!answered) io_.run_one();
    }
    return outcome;
  }

 private:
  void on_put(const store::Entry& entry) override {
    heard_at_ = Time::clock::now();
    if (!listed_) contents_[entry.key] = entry.value;
  }
  void on_erase(const std::string& key, store::Revision /*revision*/) override { contents_.erase(key); }
  void on_caught_up(store::Revision /*revision*/) override { listed_ = true; }

  void wait_until(const bool& done) {
    heard_at_ = Time::clock::now();
    while (!done) {
      if (Time::clock::now() > heard_at_ + patience_) throw silence(patience_);
      io_.run_one();
    }
  }

  boost::asio::io_context io_;
  store::EtcdStore store_;
  const Duration patience_;
  Contents contents_;
  bool listed_ = false;
  Time heard_at_;
};

uint64_t checksum_of(const Contents& contents) {
  uint64_t hash = 0;
  for (const auto& [key, value] : contents) {
    hash = XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits_withSeed(key.data(), key.size(), hash));
  }
  return hash;
}

ClusterId cluster_in(const Contents& contents) {
  const auto record = contents.find(keys::kCluster);
  return record == contents.end() ? ClusterId{} : ClusterId{control::parse_cluster_record({{}, record->second}).id()};
}

BackupSummary summary_of(const Contents& contents) {
  const auto count = [&](const std::string& prefix) {
    return static_cast<size_t>(
        std::ranges::count_if(contents, [&](const auto& entry) { return entry.first.starts_with(prefix); }));
  };
  return {cluster_in(contents), count(keys::kVm), count(keys::kHost)};
}

Error file_exists(const fs::path& file) {
  return {Exit::kRefused, fmt::format("{} exists, and may be the last good backup; give a new name", file.string())};
}

// Never replaces a file.
bool rename_to_new(const fs::path& from, const fs::path& to) {
  if (::renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE) == 0) return true;
  if (errno != EINVAL && errno != ENOSYS) return false;
  // NFS lacks that. Some filesystems lack links too, and there the name is claimed with an empty file.
  if (::link(from.c_str(), to.c_str()) == 0) return ::unlink(from.c_str()) == 0;
  if (!Descriptor{::open(to.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)}) return false;
  return ::rename(from.c_str(), to.c_str()) == 0;
}

void write_file(const fs::path& file, const Contents& contents) {
  // Another command may be writing a backup of the same name.
  std::string draft = file.string() + ".partial-XXXXXX";
  const Descriptor descriptor{::mkostemp(draft.data(), O_CLOEXEC)};
  bool written = static_cast<bool>(descriptor);
  {
    google::protobuf::io::FileOutputStream stream(descriptor.get());
    cluster::BackupItem item;
    for (const auto& [key, value] : contents) {
      item.set_key(key);
      item.set_value(value);
      written = written && google::protobuf::util::SerializeDelimitedToZeroCopyStream(item, &stream);
    }
    item.Clear();
    item.set_checksum(checksum_of(contents));
    written = written && google::protobuf::util::SerializeDelimitedToZeroCopyStream(item, &stream) && stream.Flush();
  }
  const Descriptor folder{::open(fs::absolute(file).parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (written && ::fsync(descriptor.get()) == 0 && rename_to_new(draft, file) && ::fsync(folder.get()) == 0) return;
  const int error = errno;
  if (descriptor) ::unlink(draft.c_str());
  if (error == EEXIST) throw file_exists(file);
  throw Error(Exit::kFailed, fmt::format("cannot write {}: {}", file.string(), std::strerror(error)));
}

Contents read_file(const fs::path& file) {
  std::ifstream input(file, std::ios::binary);
  if (!input) throw Error(Exit::kNotFound, fmt::format("cannot read {}", file.string()));
  google::protobuf::io::IstreamInputStream stream(&input);
  Contents contents;
  for (cluster::BackupItem item; google::protobuf::util::ParseDelimitedFromZeroCopyStream(&item, &stream, nullptr);
       item.Clear()) {
    if (item.key().empty() && item.checksum() == checksum_of(contents)) {
      // A command line of an earlier version knows nothing of the values' own checksums, and so copies them.
      for (auto& [key, value] : contents) value = store::without_checksum(key, std::move(value));
      if (cluster_in(contents).value.empty()) break;
      return contents;
    }
    contents[item.key()] = item.value();
  }
  throw Error(Exit::kBadInput, fmt::format("{} is damaged, or is not a backup; use another", file.string()));
}

void check_may_replace(const Contents& present, const ClusterId& cluster) {
  const BackupSummary holds = summary_of(present);
  if (!holds.cluster.value.empty() && holds.cluster != cluster) {
    throw Error(Exit::kRefused, fmt::format("the store holds cluster '{}', and the backup is of '{}'; check --store",
                                            holds.cluster.value, cluster.value));
  }
  if (holds.vms > 0 && !present.contains(kRestoring)) {
    throw Error(Exit::kRefused,
                fmt::format("the store holds the records of {} VMs, which may be newer than the backup. "
                            "Keep its disks, and restore into an empty store",
                            holds.vms));
  }
}

Error store_changed() {
  return {Exit::kFailed,
          "the store changed during the restore; check `baton cluster show`, and if the cluster is "
          "not there, run the command again"};
}

void must_commit(Connection& connection, const store::Transaction& transaction) {
  if (connection.commit(transaction).kind != store::Outcome::Kind::kCommitted) throw store_changed();
}

// Once the timeline's key is gone, no controller's write succeeds. From the marker on, the store always has either that
// or a later record of the cluster, so a copy of this write that arrives late changes nothing.
// False if the store changed after it was read.
bool clear(Connection& connection, const ClusterId& cluster, const store::Entry& marker) {
  const store::Outcome before = connection.commit({.reads = {{keys::kCluster}, {kRestoring}, keys::under(keys::kVm)}});
  Contents present;
  for (const store::Entry& entry : before.entries) present[entry.key] = entry.value;
  check_may_replace(present, cluster);

  store::Transaction erasure{.puts = {marker}, .erases = {{keys::kTimeline}}, .reads = {{marker.key}}};
  for (const std::string& key : {keys::kCluster, kRestoring}) {
    const auto seen = std::ranges::find(before.entries, key, &store::Entry::key);
    erasure.conditions.push_back({.key = key, .revision = seen == before.entries.end() ? 0 : seen->revision});
  }
  for (const std::string& prefix : kOperatorsRecords) {
    erasure.conditions.push_back({.key = prefix, .revision = before.revision, .end = keys::under(prefix).end});
  }
  for (const std::string& prefix : keys::kDataPrefixes) erasure.erases.push_back(keys::under(prefix));
  // If it had to be sent twice, the second conflicts with the first, and finds its marker.
  const store::Outcome outcome = connection.commit(erasure);
  return !outcome.entries.empty() && outcome.entries[0].value == marker.value;
}

// Baton compacts its own etcd sooner than a large store can be listed, so that is copied as a snapshot.
Contents read_store(const store::EtcdStore::Options& store, const fs::path& file, Duration patience) {
  if (!store.prefix.empty()) return Connection(store, patience).read_everything();
  try {
    return store::read_snapshot(store, fs::absolute(file).parent_path(), patience);
  } catch (const store::NoAnswer&) {
    throw silence(patience);
  } catch (const std::runtime_error& error) {
    throw Error(Exit::kFailed, error.what());
  }
}

}  // namespace

std::string read_value(const store::EtcdStore::Options& store, const std::string& key, Duration patience) {
  const store::Outcome outcome = Connection(store, patience).commit({.reads = {{key}}});
  return outcome.entries.empty() ? "" : outcome.entries.front().value;
}

BackupSummary back_up(const store::EtcdStore::Options& store, const fs::path& file, Duration patience) {
  if (fs::exists(file)) throw file_exists(file);
  const Contents contents = read_store(store, file, patience);
  if (!contents.contains(keys::kCluster)) {
    throw Error(Exit::kRefused, "the store holds no cluster, so there is nothing to back up; check --store");
  }
  write_file(file, contents);
  return summary_of(contents);
}

BackupSummary restore(const store::EtcdStore::Options& store, const fs::path& file, Duration patience) {
  const Contents contents = read_file(file);
  std::random_device entropy;
  const uint64_t timeline = uint64_t{entropy()} << 32 | entropy();
  const store::Condition ours{kRestoring, std::to_string(timeline)};
  Connection connection(store, patience);
  for (int tries = 1; !clear(connection, cluster_in(contents), {ours.key, std::to_string(timeline)}); ++tries) {
    if (tries == kTriesToClear) throw store_changed();
  }

  store::Transaction batch{.conditions = {ours}};
  const size_t most_puts = store.prefix.empty() ? kPutsInOneWriteToOwnStore : kPutsInOneWrite;
  size_t bytes = 0;
  for (const auto& [key, value] : contents) {
    if (!keys::is_restored(key)) continue;
    if (batch.puts.size() == most_puts || bytes + value.size() > kBytesInOneWrite) {
      must_commit(connection, batch);
      batch.puts.clear();
      bytes = 0;
    }
    batch.puts.push_back({key, value});
    bytes += value.size();
  }
  must_commit(connection, batch);

  cluster::ClockReading clock;
  if (contents.contains(keys::kClock)) clock.ParseFromString(contents.at(keys::kClock));
  cluster::ClusterRecord record =
      control::without_generation(control::parse_cluster_record({{}, contents.at(keys::kCluster)}), clock.cluster_ms());
  record.set_restored_steady_clock(identify_steady_clock());
  record.set_restored_steady_ms(to_ms(std::chrono::steady_clock::now().time_since_epoch()));
  store::Transaction last = control::begin_timeline(std::move(record), 0, timeline);
  last.conditions.push_back(ours);
  last.erases.push_back({kRestoring});
  // Controllers may have begun a later timeline by the time that this is sent again, but in the same generation.
  const store::Outcome outcome = connection.commit(last);
  if (outcome.entries.empty() || control::parse_cluster_record(outcome.entries[0]).generation() != timeline) {
    throw store_changed();
  }
  return summary_of(contents);
}

}  // namespace baton::cli
