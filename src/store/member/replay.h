// Checks a stopped etcd's database against its log. The log has checksums. The database's erasures do not, and nor
// does the index from which etcd will go on applying the log: if that is wrong, writes are skipped or made twice.
#pragma once

#include <deque>
#include <filesystem>
#include <string>

#include "baton/store_member.pb.h"
#include "etcd/raft/raftpb/raft.pb.h"
#include "store/member/erasures.h"
#include "store/member/key_digests.h"
#include "store/store.h"

namespace baton::member {

// One key, without its checksum, and the revision that its store had reached. The entry's is 0 if there is no such key.
struct Reading {
  store::Entry entry;
  int64_t store_revision = 0;
};

struct Findings {
  // What is wrong with the database, in itself too. Empty: nothing, and only then are the next two filled in.
  std::string damage;
  uint64_t applied_index = 0;
  KeyDigests keys;
  // Its log may have lost its end.
  bool log_is_cut = false;
  // These two are as in a Report.
  bool log_is_garbled = false;
  bool only_log_is_damaged = false;
  // As in a Report. check_against_log() fills in only its revision and hash.
  LogEnd log_end;
  // The key that was asked for, as of the newest revision in `keys`.
  store::Entry reference;
};

// The database may have taken in entries up to `last_index`. The keys that are found are those that it will have once
// it has also taken in those up to `committed`.
Findings check_against_log(const std::filesystem::path& database, Erasures erasures,
                           const std::deque<raftpb::Entry>& log, uint64_t last_index, uint64_t committed = 0,
                           const std::string& reference_key = "");

// etcd saves the end of an alarm at once, but its place in the log only with the next write. After a restart it may
// then make puts that it had refused, and that a joiner which replays the whole log refuses too.
// Baton sends no put that etcd can refuse, but a log that 0.1.0 wrote may have some.
bool may_replay_refused_puts(const std::filesystem::path& database, const std::deque<raftpb::Entry>& log);

}  // namespace baton::member
