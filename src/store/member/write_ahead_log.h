// Reads a stopped etcd's write-ahead log, which etcd has no way to report without also voting.
#pragma once

#include <compare>
#include <cstdint>
#include <deque>
#include <filesystem>

#include "etcd/raft/raftpb/raft.pb.h"

namespace baton::member {

// Of a log's last entry. By Raft's rules, the highest log among all members holds every entry that was committed.
struct Position {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const Position&) const = default;
};

struct LogSummary {
  Position last;
  uint64_t commit_index = 0;
  // It ends at a record that was written whole and has gone bad, so it may once have been longer.
  bool is_cut = false;
  // It ends at a bad record that only garbage follows, or at a gap of zeros. That may be damage or a torn write.
  bool is_garbled = false;
};

// All zero if there is no log. Like etcd, this takes a torn record for the end. So it does one that has gone bad.
LogSummary summarize_log(const std::filesystem::path& etcd_directory);

// The entries that lead up to the log's end without a gap, as far back as it has them.
std::deque<raftpb::Entry> read_entries(const std::filesystem::path& etcd_directory);

// Makes sure that what has been written to the log survives a power cut. Throws std::system_error.
void sync_log(const std::filesystem::path& etcd_directory);

// Adds entries that do nothing, in a term that no entry has yet. Throws std::system_error.
void pad_log(const std::filesystem::path& etcd_directory, uint64_t term, uint64_t count);

// Marks every entry as committed, as winning an election would. etcd's --force-new-cluster drops the entries that
// the log does not mark so, and the mark lags: a write may have been confirmed to a client before it is made.
// Also raises the term to at least `term`. Throws std::system_error.
void commit_whole_log(const std::filesystem::path& etcd_directory, uint64_t term);

}  // namespace baton::member
