// Two calls for each of the VM's own claims, newest first, and one for each other VM that has had its name.
#include "simulation/journal/search.h"

#include <google/protobuf/io/tokenizer.h>
#include <google/protobuf/text_format.h>

#include <stdexcept>
#include <utility>

#include "baton/journal_claim.pb.h"
#include "simulation/journal/part.h"
#include "storage/paths.h"

namespace baton::journal {
namespace {

// The parser would otherwise log each field that it skips.
class Silence final : public google::protobuf::io::ErrorCollector {
  void AddError(int /*line*/, int /*column*/, const std::string& /*message*/) override {}
};

Claim parse_claim(const std::string& path, const std::string& text) {
  Silence silence;
  google::protobuf::TextFormat::Parser parser;
  parser.AllowUnknownField(true);
  parser.RecordErrorsTo(&silence);
  if (Claim claim; parser.ParseFromString(text, &claim) && !claim.holders().empty()) return claim;
  throw std::runtime_error(path + " on the guests' storage is damaged, and may hold the VM's newest state");
}

}  // namespace

std::string Paths::claim(uint64_t number) const {
  return storage::numbered(storage::claims_folder(vm), number);
}

std::string Paths::journal(uint64_t claim) const {
  return storage::guest_folder(vm, vm_id, claim);
}

Search::Search(Paths paths, uint64_t after, uint64_t before, std::optional<uint32_t> only_journal)
    : paths_(std::move(paths)),
      after_(after),
      only_journal_(only_journal),
      claim_(before > after ? before - 1 : after),
      step_(claim_ > after_ ? Step::kClaim : Step::kFinished) {}

Call Search::next_call() const {
  if (step_ == Step::kJournal) return {Call::Kind::kReadNewest, paths_.journal(claim_)};
  if (step_ == Step::kClaim) return {Call::Kind::kRead, paths_.claim(claim_)};
  return {Call::Kind::kRead, storage::deletion_file(paths_.vm, paths_.vm_id)};
}

void Search::on_result(storage::Result result) {
  const bool exists = result.status == storage::Result::Status::kOk;
  ++calls_;
  if (step_ == Step::kClaim) {
    step_ = Step::kJournal;
    if (exists) on_claim(result.content);
  } else if (step_ == Step::kJournal) {
    if (exists) consider({storage::numbered(paths_.journal(claim_), result.number), std::move(result.content)});
    if (!found_ && !arrival_.empty()) consider({.path = paths_.claim(claim_), .bytes = arrival_, .is_arrival = true});
    if (!found_) go_back_to(claim_ - 1);
  } else {
    step_ = Step::kFinished;
    was_deleted_ = exists;
  }
}

void Search::on_claim(const std::string& text) {
  const Claim claim = parse_claim(paths_.claim(claim_), text);
  if (storage::is_anothers_claim(claim.holders(0).vm_id(), paths_.vm_id)) {
    return go_back_to(storage::claim_before_row(claim_, claim.same_vm_since()));
  }
  arrival_ = claim.arrival();
  const uint64_t token = claim.holders(0).token();
  const bool stayed = std::exchange(next_token_, token) == token;
  // Older hosts write no claims, or none with that field.
  met_older_host_ |= claim.same_vm_since() == 0 || (claim.holders().rbegin()->token() == 0 && !stayed);
}

void Search::go_back_to(uint64_t claim) {
  claim_ = claim;
  arrival_.clear();
  step_ = claim_ > after_ ? Step::kClaim : after_ == 0 ? Step::kDeletion : Step::kFinished;
}

void Search::consider(Found found) {
  if (only_journal_) {
    const std::optional<Entries> entries = read_part(found.bytes);
    // A part is emptied only once a later one has replaced it.
    passed_over_ = entries ? entries->at(0).journal() != *only_journal_ : passed_over_ && found.bytes.empty();
    if (passed_over_) return;
  }
  found_ = std::move(found);
  step_ = Step::kFinished;
}

}  // namespace baton::journal
