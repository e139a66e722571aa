// Only this boot's locks count. After a reboot, the same identifiers could be those of a clone whose original runs on.
#include "storage/former_name.h"

#include "storage/claim_files.h"

namespace baton::storage {
namespace {

using Run = claims::Runs::Run;

constexpr Duration kTryAgainAfter = 1s;

bool has_same_locks(const Run& run, const Run& own) {
  return std::ranges::all_of(run.machines(), [&](const cluster::Machine& machine) {
    return machine.boot_id() == own.machines(0).boot_id() && machine.lock_id() == own.machines(0).lock_id();
  });
}

}  // namespace

Time FormerName::advance(Time now, const Run& own) {
  if (calling_ || !is_valid_name(name_) || host_.is(name_) || written_for_ == own.adopted_size()) return kNever;
  if (now < next_try_) return next_try_;
  next_try_ = now + kTryAgainAfter;
  calling_ = true;
  storage_.read_newest(runs_folder(name_), 0,
                       lifetime_.guard([this, &own](const Result& result) { on_runs(result, own); }));
  return kNever;
}

void FormerName::on_runs(const Result& result, const Run& own) {
  claims::Runs runs;
  if (result.status != Result::Status::kOk || !from_text(result.content, runs))
    return finish(result.status != Result::Status::kFailed, own.adopted_size());
  bool changed = false;
  for (Run& run : *runs.mutable_open()) {
    if (!has_same_locks(run, own)) continue;
    if (!std::ranges::all_of(run.machines(), has_taken_over_)) return finish(false, 0);
    const bool is_first = run.renamed_to().empty();
    google::protobuf::RepeatedPtrField<std::string> kept;
    for (const std::string& vm : own.adopted()) {
      if (is_first || std::ranges::count(run.adopted(), vm) > 0) *kept.Add() = vm;
    }
    if (!is_first && kept.size() == run.adopted_size()) continue;
    // It keeps its number, so that a fence of the former name still ends it.
    run.set_registration(result.number + 1);
    run.set_renamed_to(host_.value);
    *run.mutable_adopted() = std::move(kept);
    changed = true;
  }
  if (!changed) return finish(true, own.adopted_size());
  runs.set_written_by(host_.value);
  storage_.create(numbered(runs_folder(name_), result.number + 1), to_text(runs),
                  lifetime_.guard([this, adopted = own.adopted_size()](const Result& created) {
                    finish(created.status == Result::Status::kOk, adopted);
                  }));
}

void FormerName::finish(bool is_written, int adopted) {
  calling_ = false;
  if (is_written) written_for_ = adopted;
  on_news_();
}

}  // namespace baton::storage
