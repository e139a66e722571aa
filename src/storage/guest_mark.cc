// A raise reads the marks, lengthens the guest's file, and then looks up which file that was.
#include "storage/guest_mark.h"

#include <fmt/core.h>

#include <sstream>

#include "storage/storage_mark.h"

namespace baton::storage {
namespace {

using Status = Result::Status;

std::string mark_file(const std::string& vm) {
  return "images/.marks/" + vm;
}

void note_file(cluster::GuestMark& mark, const Result& found) {
  uint64_t inode = 0;
  int64_t born_ns = 0;
  std::istringstream(found.content) >> inode >> born_ns;
  mark.set_inode(inode);
  mark.set_born_ns(born_ns);
}

// One host's kernel may know when a file was created where another's does not.
bool is_another_file(const cluster::GuestMark& recorded, const Result& found) {
  cluster::GuestMark here;
  note_file(here, found);
  const auto differ = [](auto one, auto other) { return one != 0 && other != 0 && one != other; };
  return differ(recorded.inode(), here.inode()) || differ(recorded.born_ns(), here.born_ns());
}

// The answers to one check, and what they are compared with. A mark that is recorded later may be later than they are.
struct Comparison {
  cluster::GuestMark mark;
  cluster::StorageTerms terms;
  std::string wrong_storage;
  Result shared{};
  Result own{};
  Result accepted{};
  int awaited = 3;
  // The highest acceptance that was given in this very folder, and not in one that it is a copy of.
  uint64_t accepted_here = 0;

  // A longer file has seen a later boot or stop than the record, which a restore may have taken back.
  bool was_copied_while_open() const { return own.number == mark.count() && is_another_file(mark, own); }

  std::string why_old() const {
    if (shared.number < terms.mark()) return describe_marks(shared.number, terms.mark());
    if (own.number < mark.count() && accepted.number < mark.number())
      return "it was made before this guest last booted or stopped";
    // The guest may have gone on running in the folder in which an acceptance was given.
    const bool lacks_writes = was_copied_while_open() && accepted_here < mark.number();
    return lacks_writes ? "it was made while this guest ran, or before Baton saw it stop" : "";
  }

  MarkCheck outcome() const {
    for (const Result* each : {&shared, &own, &accepted}) {
      if (each->status == Status::kFailed) return {.error = each->error};
    }
    if (!wrong_storage.empty()) return {.error = wrong_storage};
    const std::string why = why_old();
    if (why.empty()) return {.count = own.number, .accepted = accepted.number};
    // One number serves for all the guests of the storage.
    return {.error = describe_old_copy(why, std::max({terms.mark(), terms.highest_guest_mark(), mark.number()}))};
  }
};

void conclude(Storage& storage, const std::shared_ptr<Comparison>& comparison,
              const std::function<void(MarkCheck)>& done) {
  if (!comparison->was_copied_while_open() || comparison->accepted.status != Status::kOk)
    return done(comparison->outcome());
  cluster::GuestMark file;
  note_file(file, comparison->accepted);
  storage.look_for(fmt::format("images/{}-{}", kAcceptedName, file.inode()), [comparison, done](const Result& here) {
    comparison->accepted_here = here.number;
    done(here.status == Status::kFailed ? MarkCheck{.error = here.error} : comparison->outcome());
  });
}

}  // namespace

bool has_writable_disk(const v1::VmSpec& spec) {
  return !std::ranges::all_of(spec.qemu().disks(), &v1::QemuDisk::read_only);
}

void check_marks(Registry& registry, const cluster::VmRecord& guest, std::function<void(MarkCheck)> done) {
  const auto comparison = std::make_shared<Comparison>(Comparison{.mark = guest.mark(), .terms = registry.terms()});
  const v1::HostStorage* mounted = registry.mount().found();
  if (mounted && !guest.storage().empty() && mounted->id() != guest.storage())
    comparison->wrong_storage = describe_wrong_storage(mounted->id(), guest.storage());
  Storage& storage = registry.storage();
  const auto look_for = [&](std::string path, Result& answer) {
    storage.look_for(std::move(path), [&storage, comparison, &answer, done](Result result) {
      answer = std::move(result);
      if (--comparison->awaited == 0) conclude(storage, comparison, done);
    });
  };
  look_for(kMarkFile, comparison->shared);
  look_for(mark_file(guest.name()), comparison->own);
  look_for(fmt::format("images/{}", kAcceptedName), comparison->accepted);
}

template <typename Handler>
auto GuestMarker::then(Handler handler) {
  calling_ = true;
  return lifetime_.guard([this, asked = question_, handler = std::move(handler)](const auto& answer) {
    calling_ = false;
    if (asked == question_) handler(answer);
    // The agent may destroy this object, so it is given a copy of the name.
    registry_.listener().on_claim_news(VmName{vm_.value});
  });
}

bool GuestMarker::applies_to(const cluster::VmRecord& guest) const {
  return registry_.terms().has_highest_guest_mark() && has_writable_disk(guest.spec());
}

Time GuestMarker::advance(Time now, Need need, const cluster::VmRecord& guest) {
  if (need != need_ || guest.lineage() != lineage_ || guest.epoch() != epoch_) {
    need_ = need;
    lineage_ = guest.lineage();
    epoch_ = guest.epoch();
    ++question_;
    overdue_at_ = need == Need::kNothing ? kNever : now + PauseTimer::kSlowAfter;
    raised_.reset();
    error_.clear();
    retry_.reset();
  }
  if (need == Need::kNothing || (raised_ && error_.empty())) return kNever;
  if (const Time due = retry_.due(now); raised_ && now < due) return due;
  raised_.reset();
  const Time overdue = now < overdue_at_ ? overdue_at_ : kNever;
  if (!registry_.error().empty()) error_ = registry_.error();
  if (registry_.mount().is_copy()) error_ = registry_.mount().doubt();
  // On a copy, a first mark would make the original look old.
  if (calling_ || !registry_.registered() || !registry_.mount().doubt().empty()) return overdue;
  if (const Time due = retry_.due(now); now < due) return std::min(due, overdue);
  check_marks(registry_, guest,
              then([this, recorded = guest.mark()](const MarkCheck& found) { on_checked(found, recorded); }));
  return overdue;
}

void GuestMarker::on_checked(const MarkCheck& found, const cluster::GuestMark& recorded) {
  if (!found.error.empty()) return fail(found.error);
  const cluster::StorageTerms& terms = registry_.terms();
  cluster::GuestMark mark;
  mark.set_is_open(need_ == Need::kOpen);
  // It is above every number that an operator has been offered, so an earlier acceptance does not give it up.
  const uint64_t highest = std::max({terms.mark(), terms.highest_guest_mark(), recorded.number(), found.accepted});
  mark.set_number(std::min(highest + 1, kHighestMark));
  const auto on_result = [this, mark, recorded](const Result& result) {
    // A folder that is full or read-only must not keep a guest from the disks that it has. So the recorded mark
    // stands until a later try succeeds.
    if (result.status == Status::kFailed) raised_ = recorded;
    on_extended(result, mark);
  };
  registry_.storage().extend(mark_file(vm_.value), 1 + std::max(found.count, recorded.count()), then(on_result));
}

void GuestMarker::on_extended(const Result& result, cluster::GuestMark mark) {
  if (result.status == Status::kFailed) return fail(result.error);
  error_.clear();
  mark.set_count(result.number);
  if (!mark.is_open()) return void(raised_ = std::move(mark));
  const auto on_found = [this, mark](const Result& found) {
    if (found.status == Status::kFailed) return fail(found.error);
    if (found.number < mark.count()) return fail(mark_file(vm_.value) + " has been replaced");
    error_.clear();
    note_file(raised_.emplace(mark), found);
  };
  registry_.storage().look_for(mark_file(vm_.value), then(on_found));
}

void GuestMarker::fail(std::string error) {
  error_ = std::move(error);
  retry_.on_failure();
}

void GuestMarker::add_to(cluster::Change& change) const {
  if (!raised_) return;
  *change.mutable_mark() = *raised_;
  if (const v1::HostStorage* mounted = registry_.mount().found(); mounted && registry_.mount().is_usable())
    change.set_storage(mounted->id());
}

}  // namespace baton::storage
