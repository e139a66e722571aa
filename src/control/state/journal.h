// A VM's journal in the store. Only processes of versions before 0.3, and peers of another make, append to one.
// Any other is given it as it starts, and carries it over to the guests' storage (simulation/journal/journal.h).
//
// The journal must change in the same write as the VM's record, so each method adds to its caller's transaction.
// For a backend that has no journal, they add nothing.
#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "baton/cluster.pb.h"
#include "store/store.h"

namespace baton::control {

class Journal {
 public:
  // Who wants to append. That succeeds only while the host owns the VM at that epoch, in that generation.
  struct Writer {
    uint64_t generation = 0;
    HostName host;
    uint64_t epoch = 0;
  };

  // The record's present journal. It keeps no reference to the record.
  explicit Journal(const cluster::VmRecord& record);

  // Whether a host may give that entry for such a VM.
  static bool fits(const journal::Entry& entry, const v1::VmSpec& spec);
  // The record has been given to a process on that host. `snapshot` is what that has supplied, if anything.
  static void on_new_process(cluster::VmRecord& record, const v1::HostSpec& host, const journal::Entry& snapshot);
  // False if that host would start the VM from the store's journal, and the storage's is newer.
  static bool may_start(const cluster::VmRecord& record, const v1::HostSpec& host);
  // Keeps the key that says who may append in step with the record.
  static void on_record_change(store::Transaction& transaction, const cluster::VmRecord& before,
                               const cluster::VmRecord& after);

  // The arrival follows every input that the source ever had, so the journal's length needs no check.
  void on_claim(store::Transaction& transaction, const journal::Entry& arrival) const;
  // Begins a new journal from a running copy.
  void on_adoption(store::Transaction& transaction, const journal::Entry& snapshot) const;
  // Erases those that were set aside too.
  void on_deletion(store::Transaction& transaction) const;

  // Reads it all. The second takes that from the outcome, and returns false if the store left out the last entries.
  void on_recovery(store::Transaction& transaction) const;
  [[nodiscard]] bool add_recovered(const store::Outcome& outcome, cluster::ChangeReply& reply) const;

  // The entry must fit.
  void append(store::Transaction& transaction, const Writer& writer, const journal::Entry& entry) const;
  // Reads why an append was refused. The second takes that from the outcome, unless it is unreadable.
  void on_refusal(store::Transaction& transaction) const;
  std::optional<journal::Appended> explain_refusal(const store::Outcome& outcome, const Writer& writer,
                                                   uint64_t expected_length) const;

 private:
  std::string guard(const Writer& writer) const;
  void add(store::Transaction& transaction, const journal::Entry& entry) const;

  bool exists_;
  std::string vm_;
  std::string name_;
};

}  // namespace baton::control
