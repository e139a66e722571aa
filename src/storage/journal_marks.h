// Notes on the shared storage how long the store has confirmed each simulated VM's journal to be.
//
// A store that is rolled back brings back a shorter journal, and no voter need have seen the difference. The mark
// outlasts both the VM and its host, and Claimant starts no process from a journal that is shorter than it.
// No guest waits for its mark, since a VM that runs must not depend on the storage.
#pragma once

#include <map>
#include <optional>

#include "base/lifetime.h"
#include "storage/storage.h"

namespace baton::storage {

class JournalMarks {
 public:
  explicit JournalMarks(Storage& storage) : storage_(storage) {}

  // `file` is the journal's mark_file().
  void set(const std::string& file, uint64_t length);
  // Call it now and then, so that a write which failed is tried again.
  void write_next();

 private:
  using Marks = std::map<std::string, uint64_t>;

  void write_unless_passed(Marks::iterator next);
  void write(Marks::iterator next);
  void on_done(Marks::iterator next, std::optional<uint64_t> stored);

  Storage& storage_;
  Marks unwritten_;
  std::string last_file_;
  bool writing_ = false;
  // A call has failed since all were written. A VM may have left meanwhile, and its next host have set a higher mark.
  bool late_ = false;
  Lifetime lifetime_;
};

}  // namespace baton::storage
