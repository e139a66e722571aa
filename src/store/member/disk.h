// A member's data directory. It holds up to two copies of etcd's data: the live one, and the one that is kept from
// before until the live one has caught up. So a rebuild that is cut short loses nothing. A file names the cluster that
// both belong to.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "base/descriptor.h"
#include "base/units.h"
#include "store/member/replay.h"
#include "store/member/write_ahead_log.h"

namespace baton::member {

// Failures throw std::system_error.
class Disk {
 public:
  // Waits a few seconds for an earlier supervisor, and its etcd, to let go of the directory.
  // check() reports that key's entry.
  explicit Disk(const std::filesystem::path& directory, std::string reference_key = "");

  std::filesystem::path live() const { return directory_ / "live"; }
  std::filesystem::path live_database() const { return live() / "member/snap/db"; }
  // Whether etcd gives this name to a database that a leader has sent, until it has switched to it.
  static bool names_a_sent_database(std::string_view file_name) { return file_name.ends_with(".snap.db"); }
  std::filesystem::path etcd_certificate() const { return directory_ / "etcd.pem"; }
  std::filesystem::path revocation_list() const { return directory_ / "etcd.crl"; }
  // etcd must hold this open too.
  int lock() const { return lock_.get(); }

  // These only read, so they work on a disk that is full or read-only.
  // Empty if the disk has none.
  std::string cluster_id() const;
  bool founding_allowed() const { return std::filesystem::exists(permit()); }
  bool is_for_new_cluster() const;
  // How many members the store had when this disk last served it. 0 if it does not say.
  uint32_t member_count() const;
  // The entry that the live copy's newest Raft snapshot stands for, even one that etcd has yet to load. 0: none.
  uint64_t newest_snapshot() const;
  // These three are as in a Report.
  uint64_t founding_term() const { return read_number(term_file()).value_or(0); }
  bool incomplete() const { return is_in_force(incomplete_mark()); }
  std::set<uint64_t> replaced_terms() const;
  // These four are of the better copy. Call them only while etcd is stopped.
  LogSummary log() const;
  // `whole_log`: the keys are those after the log's last entry, whether or not that is known to be committed.
  Findings check(bool whole_log = false) const;
  std::string damage() const { return check().damage; }
  // As in a Report.
  bool uncompared() const;
  // etcd may be running. None if the database seems damaged, as it can if etcd changes it meanwhile.
  KeyDigests live_keys() const;

  void set_cluster_id(const std::string& id);
  void set_member_count(uint32_t count);
  void allow_founding(bool for_new_cluster);
  void end_founding();
  void set_founding_term(uint64_t term);
  void add_replaced_terms(std::set<uint64_t> terms);
  // Before etcd starts. A founder commits entries by itself, so until settle(), log() keeps to the present commit
  // index.
  void unsettle();
  // Once a majority of the members serve.
  void settle();
  // Throws unless the disk takes a write, and has room for etcd's log and a database of this size. If it has none, the
  // copy that set_aside() would delete goes first.
  void check_writable(Bytes database);

  // Before etcd joins a store that is in this term: keeps the better copy, and leaves no live one.
  void begin_joining(uint64_t term, bool log_is_cut);
  // Before an etcd starts that may be sent a database. The live copy counts as uncompared until mark_compared() or
  // finish_joining(), and until then check() reports `replaced` as the end of its log.
  void expect_copy(const LogEnd& replaced = {});
  bool expects_copy() const;
  void mark_compared();
  // A disk that is incomplete, or whose log was garbled, is whole once its log has this entry, which is later than any
  // write that it may have lost.
  void complete_at(uint64_t index);
  // Before etcd founds the store: makes the better copy live and wholly committed, in a term no lower than `term`.
  void revive(uint64_t term);
  // Before etcd starts again on the live copy, with the same identity. False if it must not, since it might make a put
  // that the other members have refused.
  [[nodiscard]] bool prepare_to_resume();
  // The live copy differs from the other members', which no check of it alone would show. damage() then reports that.
  void mark_damaged();
  // Before begin_joining(), for a store that lacks some of the better copy's writes. That copy is then never deleted.
  void mark_diverged();
  // Once the live copy has caught up, and its database has been found sound.
  void finish_joining();

 private:
  std::filesystem::path kept() const { return directory_ / "kept"; }
  std::filesystem::path better_copy() const;
  std::filesystem::path id_file() const { return directory_ / "cluster-id"; }
  std::filesystem::path count_file() const { return directory_ / "member-count"; }
  std::filesystem::path permit() const { return directory_ / "founding-allowed"; }
  std::filesystem::path term_file() const { return directory_ / "founding-term"; }
  std::filesystem::path replaced_file() const { return directory_ / "replaced-terms"; }
  std::filesystem::path commit_file() const { return directory_ / "settled-commit"; }
  std::filesystem::path incomplete_mark() const { return directory_ / "incomplete"; }
  std::filesystem::path garbled_mark() const { return directory_ / "garbled"; }
  std::filesystem::path discarded() const { return directory_ / "discarded"; }
  // Nothing if the file is missing or corrupt.
  static std::optional<uint64_t> read_number(const std::filesystem::path& file);
  LogSummary log_of(const std::filesystem::path& copy) const;
  // Such a mark lasts until the log has the entry that complete_at() wrote in it.
  bool is_in_force(const std::filesystem::path& mark) const;
  void set_aside();
  // Puts a file in the copy, which it then moves with.
  void mark(const std::filesystem::path& copy, const char* name, const std::string& contents = "");
  // A kept copy that may hold entries which the store lacks is renamed, and left for an operator.
  void retire_kept();
  void leave_for_operator(const std::filesystem::path& copy);
  void remove(const std::filesystem::path& file);
  void discard(const std::filesystem::path& copy);
  void write(const std::filesystem::path& file, const std::string& contents);
  void sync();
  void rename(const std::filesystem::path& from, const std::filesystem::path& to);

  std::filesystem::path directory_;
  std::string reference_key_;
  Descriptor lock_;
};

}  // namespace baton::member
