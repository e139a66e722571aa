// Finds the newest state that a VM has on its storage, by going back through its claims.
#pragma once

#include <optional>

#include "base/ids.h"
#include "simulation/journal/calls.h"

namespace baton::journal {

// Where one VM's files are. Its name may have been other VMs' too.
struct Paths {
  std::string claim(uint64_t number) const;
  // The folder of the journal that was begun under that claim. Its parts are 1, 2, 3 and so on.
  std::string journal(uint64_t claim) const;

  VmName vm;
  uint64_t vm_id = 0;
  // vm.Identity.journal, with which it marks its entries.
  uint32_t number = 0;
};

// At each claim it looks for a journal, and then for an arrival, which is older than that.
class Search {
 public:
  struct Found {
    std::string path;
    // In the format of part.h.
    std::string bytes;
    bool is_arrival = false;
  };

  // It covers the claims between those two, and neither of them. `only_journal`: see vm.Start.journal_chosen.
  Search(Paths paths, uint64_t after, uint64_t before, std::optional<uint32_t> only_journal = std::nullopt);

  bool finished() const { return step_ == Step::kFinished; }
  const std::optional<Found>& found() const { return found_; }
  // It found nothing, since the VM's files were erased when it was deleted.
  bool was_deleted() const { return was_deleted_; }
  // Since what it found, the VM may have been on a host that keeps journals in the store.
  bool met_older_host() const { return met_older_host_; }
  int calls() const { return calls_; }

  Call next_call() const;
  // The call did not fail. Throws std::runtime_error if a claim is damaged.
  void on_result(storage::Result result);

 private:
  enum class Step { kClaim, kJournal, kDeletion, kFinished };

  void on_claim(const std::string& text);
  void go_back_to(uint64_t claim);
  void consider(Found found);

  Paths paths_;
  uint64_t after_;
  std::optional<uint32_t> only_journal_;
  uint64_t claim_;
  Step step_;
  // From that claim; and the first token in the one after it.
  std::string arrival_;
  std::optional<uint64_t> next_token_;
  bool met_older_host_ = false;
  int calls_ = 0;
  // The last state that it met was another journal's.
  bool passed_over_ = false;
  bool was_deleted_ = false;
  std::optional<Found> found_;
};

}  // namespace baton::journal
