// Makes one call at a time, and works out the next afresh from what is needed by then.
#include "storage/claimant.h"

#include "base/check.h"
#include "storage/claim_files.h"
#include "storage/guest_mark.h"
#include "storage/holders.h"

namespace baton::storage {
namespace {

using claims::Holder;
using Status = Result::Status;

constexpr Duration kSlowAfter = PauseTimer::kSlowAfter;
// A destination has only just tried the storage, if its VM is small. Such a VM, which timing would slow, has moved by
// then.
constexpr Duration kCheckAgainAfter = 1s;

bool is_same_copy(const Holder& one, const Holder& other) {
  return one.host() == other.host() && is_same_process(one, other);
}

bool is_same_holder(const Holder& one, const Holder& other) {
  return is_same_copy(one, other) && one.token() == other.token();
}

bool is_claim_on(uint64_t vm_id, const claims::Claim& claim) {
  return !claim.holders().empty() && claim.holders(0).vm_id() == vm_id;
}

bool writes_no_claims(const Holder& holder) {
  return holder.token() == 0;
}

cluster::ClaimObstacle locked_disk_obstacle(const std::string& image) {
  cluster::ClaimObstacle obstacle;
  obstacle.set_disk_is_locked(true);
  obstacle.set_why(fmt::format(
      "waiting for the lock on {} to be released. If the guest's last host died, an NFS server keeps that host's locks "
      "until its lease ends, by default after 90 s. Otherwise look for a program that has the image open",
      image));
  return obstacle;
}

cluster::ClaimObstacle unseen_claim_obstacle(const HostName& host) {
  return storage_obstacle(fmt::format(
      "host {} does not see the claim that the source has written. Both must mount one folder, with no cache of names",
      host.value));
}

}  // namespace

Claimant::Claimant(Registry& registry, VmName vm, bool adopted)
    : registry_(registry), vm_(std::move(vm)), adopted_(adopted) {}

template <typename Handler>
auto Claimant::then(Handler handler) {
  calling_ = true;
  return lifetime_.guard([this, handler = std::move(handler)](auto answer) {
    calling_ = false;
    queues_answers_.reset();
    handler(std::move(answer));
    // The agent may destroy this object, so it is given a copy of the name.
    registry_.listener().on_claim_news(VmName{vm_.value});
  });
}

void Claimant::make(CallQueue::Call call, Storage::Done done) {
  CallQueue& queue = registry_.call_queue();
  if (need_ == Need::kTakeOver) return queue.begin_now(call, std::move(done));
  const bool can_wait = need_ == Need::kReceive || need_ == Need::kShare || awaits_shared_claim();
  if (!is_real_guest_ || !can_wait) return call(std::move(done));
  queues_answers_ = queue.answers();
  queue.add(std::move(call), std::move(done));
}

void Claimant::on_process(Holder process) {
  process.set_host(registry_.host().value);
  process.set_token(registry_.new_token());
  if (!adopted_) process.set_first_token(process.token());
  process_ = std::move(process);
  has_drafted_ = false;
  start_over();
}

void Claimant::on_journal(const cluster::VmRecord& record, uint64_t length) {
  journal_to_check_ = {{vm_, record}, length};
}

void Claimant::on_disks(std::vector<std::string> images, const cluster::VmRecord& guest) {
  disks_to_check_ = std::move(images);
  guest_to_check_ = disks_to_check_.empty() ? nullptr : std::make_unique<const cluster::VmRecord>(guest);
}

void Claimant::record_end(const claims::End& end) {
  if (announced_) {
    ends_to_write_.push_back({*process_, end});
  } else if (process_ && adopted_ && end.ByteSizeLong() > 0) {
    // That it has ended will show in the list of runs, but not how.
    exited_.push_back({*process_, end, /*adopted=*/true});
  } else if (process_ && process_->registration() != 0) {
    // It has been signed, and so a claim may name it.
    exited_.push_back({*process_, end});
  }
  forget_process();
}

void Claimant::forget_process() {
  process_.reset();
  journal_to_check_.reset();
  on_disks({});
  if (!unconfirmed_) discard_draft();
  announced_ = false;
  announced_at_ = kNever;
  named_by_ = 0;
  start_over();
}

void Claimant::record_no_grant(const Holder& destination) {
  if (writes_no_claims(destination)) return;
  claims::End end;
  end.set_never_ran(true);
  ends_to_write_.push_back({destination, end});
}

// That is safe at any time: a claim whose draft has gone is written anew.
void Claimant::discard_draft_of(const Holder& destination) {
  if (!writes_no_claims(destination)) registry_.storage().discard(draft_file(vm_, destination.token()));
}

void Claimant::on_overtaken() {
  newest_.Clear();
  start_over();
}

void Claimant::on_replaced(const cluster::VmRecord& record) {
  if (!holds() || newest_.holders_size() != 2 || unconfirmed_) return;
  const Holder& destination = newest_.holders(1);
  const bool has_taken_over = record.owner() == destination.host() && record.epoch_run() == destination.run() &&
                              record.lineage() == destination.lineage() && record.epoch() == destination.epoch();
  if (!has_taken_over || writes_no_claims(destination) || is_same_holder(destination, *process_)) return;
  forget_process();
}

void Claimant::on_process_ended() {
  record_end({});
  if (!std::exchange(adopted_, false)) return;
  registry_.drop_adopted(vm_);
  dropped_ = true;
}

void Claimant::set_reported_ends(const google::protobuf::RepeatedPtrField<cluster::Leftover>& leftovers) {
  reported_ends_.clear();
  for (const cluster::Leftover& leftover : leftovers) {
    if (!leftover.has_unwritten_end()) continue;
    Holder process;
    process.set_host(leftover.host());
    process.set_token(leftover.unwritten_end().token());
    reported_ends_[end_file(vm_, process)].set_never_ran(leftover.unwritten_end().never_ran());
  }
}

std::optional<cluster::UnwrittenEnd> Claimant::unwritten_end(uint64_t attempt) const {
  for (const std::vector<Exit>* exits : {&exited_, &ends_to_write_}) {
    for (const Exit& exit : *exits) {
      if (!registry_.host().is(exit.process.host()) || exit.process.arrived_by() != attempt) continue;
      // Only the storage knows by which token an adopted process is named. And the record has no word for a stop.
      if (exit.adopted || exit.end.powered_off()) continue;
      cluster::UnwrittenEnd end;
      end.set_token(exit.process.token());
      end.set_never_ran(exit.end.never_ran());
      return end;
    }
  }
  return std::nullopt;
}

void Claimant::start_over() {
  ++question_;
  current_ = current_ && holds();
  read_afresh_ = doubts_expected_ = false;
  stale_ = false;
  ends_read_.clear();
  stops_read_.clear();
  earlier_.reset();
  if (!calling_) slow_at_ = kNever;
  retry_ = {};
  obstacle_.Clear();
}

bool Claimant::names(const Holder& holder) const {
  return std::ranges::any_of(newest_.holders(), [&](const Holder& each) { return is_same_holder(each, holder); });
}

bool Claimant::shares_with(const Holder& destination) const {
  return holds() && newest_.holders_size() == 2 && is_same_holder(newest_.holders(1), destination) && !unconfirmed_;
}

bool Claimant::settled() const {
  if (has_calls_left() || awaits_registry()) return false;
  if (need_ == Need::kTakeBack) return is_met();
  return need_ == Need::kNothing || need_ == Need::kInquire || holds_alone() || obstacle_.has_claimed_by();
}

bool Claimant::is_overtaken() const {
  const auto is_its_past = [this](const Holder& holder) { return is_same_or_earlier(holder, *process_); };
  return process_ && obstacle_.has_claimed_by() && !newest_.holders().empty() &&
         std::ranges::none_of(newest_.holders(), is_its_past);
}

bool Claimant::has_heard_lately(Time now) const {
  if (announced_ && need_ != Need::kPrepareTakeOver && announced_at_ > now - 2 * kCheckAgainAfter) return true;
  const PauseTimer::Timing* latest = timing(now);
  return latest && (announced_ || need_ == Need::kShare || latest->began >= checking_since_);
}

bool Claimant::stays_unready(Time now, Duration at_least) const {
  return now - at_least >= unready_since_ && !obstacle_.why().empty();
}

bool Claimant::is_turned_away() const {
  const bool takes_a_vm_on = need_ == Need::kReceive ? !announced_ : need_ == Need::kInquire && is_new_here_;
  return takes_a_vm_on && !registry_.mount().refusal().empty();
}

bool Claimant::doubts_disks() const {
  return need_ == Need::kStart && is_real_guest_ && process_ && !holds() && !registry_.mount().doubt().empty();
}

bool Claimant::is_cut_off(Time now, Duration at_least) const {
  return now - at_least >= slow_at_ - kSlowAfter && !obstacle_.why().empty() && !obstacle_.has_claimed_by() &&
         !obstacle_.disk_is_locked() && !has_calls_left();
}

// The inquiry may have read back past the newest claim, for the spec of the last process that ran.
const Holder* Claimant::powered_off() const {
  const auto find_in = [this](const claims::Claim& claim) -> const Holder* {
    for (const Holder& holder : claim.holders()) {
      const auto end = ends_read_.find(holder.token());
      if (end != ends_read_.end() && end->second.powered_off()) return &holder;
    }
    return nullptr;
  };
  if (!is_claim_on(sought_vm_id_, newest_)) return find_in(inquired_claim());
  const Holder* newest = find_in(newest_);
  return newest || !past_failed_starts_ ? newest : find_in(inquired_claim());
}

const Holder* Claimant::last_to_claim() const {
  return inquired_claim().holders().empty() ? nullptr : &inquired_claim().holders(0);
}

const Holder* Claimant::last_to_run() const {
  const Holder* last = last_to_claim();
  return last && last->arrived_by() == 0 && ends_read_.at(last->token()).never_ran() ? nullptr : last;
}

// 0 if the inquiry has found its claim, or there is none left to read.
uint64_t Claimant::number_to_read_back() const {
  const auto& holders = inquired_claim().holders();
  if (earlier_ && earlier_->may_be_deleted) return earlier_->number - 1;
  if (sought_vm_id_ == 0 || holders.empty()) return 0;
  if (holders.at(0).vm_id() == sought_vm_id_) {
    const bool is_read = !with_unread_end() && !with_unread_stop();
    if (!is_read || last_to_run()) return 0;
    // Only the newest claim is kept while an earlier one is read.
    if (!is_claim_on(sought_vm_id_, newest_) && (!past_failed_starts_ || powered_off())) return 0;
  }
  return (earlier_ ? earlier_->number : number_) - 1;
}

const Holder* Claimant::with_unread_end() const {
  for (const Holder& holder : inquired_claim().holders()) {
    if (!ends_read_.contains(holder.token())) return &holder;
  }
  return nullptr;
}

// Only a record from a backup can have missed a stop by an operator.
const Holder* Claimant::with_unread_stop() const {
  if (sought_vm_id_ == 0 || inquired_claim().holders().empty()) return nullptr;
  const Holder& first = inquired_claim().holders(0);
  return stops_read_.contains(first.token()) ? nullptr : &first;
}

void Claimant::record_stop(const cluster::VmRecord& record) {
  const claims::Claim& claim = is_claim_on(sought_vm_id_, newest_) ? newest_ : inquired_claim();
  if (claim.holders().empty() || powered_off()) return;
  const Holder& last = claim.holders(0);
  if (last.vm_id() != record.id() || last.lineage() != record.lineage() || last.epoch() > record.epoch()) return;
  claims::End end;
  end.set_powered_off(true);
  ends_to_write_.push_back({.process = last, .end = end, .is_later_stop = true});
}

bool Claimant::is_met() const {
  if (is_turned_away()) return false;
  if (need_ == Need::kInquire)
    return current_ && number_to_read_back() == 0 && !with_unread_end() && !with_unread_stop();
  if (!process_ || need_ == Need::kNothing) return true;
  if (need_ == Need::kReceive) return announced_;
  if (awaits_shared_claim()) return holds() && !lacks_floor();
  if (need_ == Need::kTakeBack) return holds_alone() || (current_ && !can_take_back());
  return need_ == Need::kShare ? shares_with(successor_) : may_start() || stale_;
}

// The destination needs the same number, and will drop its copy. An earlier agent may have taken it already.
bool Claimant::can_take_back() const {
  const auto& holders = newest_.holders();
  if (holders.empty() || !is_process(holders.at(0))) return false;
  return holders.size() == 1 || (holders.size() == 2 && holders.at(1).claims_first() && holders.at(1).yields_claim());
}

// An earlier run named an adopted process by another token.
bool Claimant::stands_for(const Holder& holder, const Holder& process, bool adopted) const {
  return is_same_holder(holder, process) ||
         (adopted && is_same_copy(holder, process) && registry_.answers_for(vm_, holder));
}

// For a holder other than the present process.
bool Claimant::has_ended(const Holder& holder) const {
  return writes_no_claims(holder) || registry_.answers_for(vm_, holder) ||
         std::ranges::count(ended_, holder.token()) > 0;
}

void Claimant::look_back_for(uint64_t vm_id, bool past_failed_starts) {
  past_failed_starts_ = past_failed_starts;
  if (std::exchange(sought_vm_id_, vm_id) != vm_id && need_ == Need::kInquire) start_over();
}

void Claimant::keep_checking(bool on) {
  if (std::exchange(checking_, on) == on || on) return;
  checking_since_ = unready_since_ = kNever;
  registry_.pause_timer().stop_asking(vm_);
}

Time Claimant::advance(Time now, Need need, const Holder& successor) {
  if (need != need_ || !is_same_holder(successor, successor_)) {
    if (std::exchange(need_, need) == Need::kShare && !unconfirmed_) discard_draft();
    successor_ = successor;
    start_over();
  }
  const Time due = work(now);
  check_invariants();
  return checking_ && registered() ? std::min(due, check_storage(now)) : due;
}

// None of these depends on what the storage or a peer says.
void Claimant::check_invariants() const {
  BATON_CHECK(process_ || (!announced_ && !journal_to_check_));
  BATON_CHECK(!process_ || (process_->token() != 0 && registry_.host().is(process_->host())));
  BATON_CHECK(!announced_ || process_->registration() != 0);
}

Time Claimant::check_storage(Time now) {
  checking_since_ = std::min(checking_since_, now);
  PauseTimer& timer = registry_.pause_timer();
  const bool has_just_written = announced_ && need_ != Need::kPrepareTakeOver && announced_at_ > now - kCheckAgainAfter;
  const Time since = announced_ || need_ == Need::kShare ? Time::min() : checking_since_;
  const Time due = has_just_written ? announced_at_ + kCheckAgainAfter : timer.ask(now, vm_, since);
  unready_since_ = is_ready(now) ? kNever : std::min(unready_since_, now);
  if (const std::string trouble = timer.trouble(now); !trouble.empty() && !has_heard_lately(now) && is_met())
    obstacle_ = storage_obstacle(trouble);
  return due;
}

Time Claimant::work(Time now) {
  if (current_) list_own_ends();
  if (need_ == Need::kReceive && process_ && !announced_ && draft_ && !is_turned_away() &&
      has_draft_of(claim_to_write())) {
    registry_.sign(*process_);
    announced_ = true;
    announced_at_ = now;
  }
  delete_old_claims();
  const bool idle = is_met() && !has_calls_left();
  // Until the agent has a run, it waits for a controller and not for the storage.
  if (!registry_.has_begun() || (idle && registered() && !awaits_registry())) {
    slow_at_ = kNever;
    obstacle_.Clear();
    return kNever;
  }

  if (const uint64_t answers = registry_.call_queue().answers(); queues_answers_.value_or(answers) != answers) {
    queues_answers_ = answers;
    slow_at_ = kNever;
  }
  slow_at_ = std::min(slow_at_, now + kSlowAfter);
  if (!registry_.error().empty()) obstacle_ = storage_obstacle(registry_.error());
  if (is_turned_away()) obstacle_ = storage_obstacle(registry_.mount().refusal());
  if (doubts_disks() && registered() && (registry_.mount().is_copy() || now >= slow_at_))
    obstacle_ = storage_obstacle(registry_.mount().doubt());
  if (now >= slow_at_ && obstacle_.why().empty()) {
    obstacle_ = storage_obstacle(fmt::format("it does not answer host {}", registry_.host().value));
  }
  // No event marks the time at which is_cut_off becomes true.
  const Time look_again = now < slow_at_ ? slow_at_ : now + 1s;
  const bool is_held = (is_turned_away() || doubts_disks()) && !has_calls_left();
  if (idle || calling_ || !registry_.registered() || is_held) return look_again;
  if (const Time due = retry_.due(now); now < due) return std::min(due, look_again);
  take_step();
  return calling_ ? look_again : now;
}

void Claimant::take_step() {
  if (unconfirmed_) return write_claim();
  if (!ends_to_write_.empty()) return write_end();
  if (need_ == Need::kReceive && exited_.empty()) return write_draft();
  if (!current_) return read_newest();
  if (lacks_floor() && need_ != Need::kInquire) return raise(kFloorName, number_, floor_);
  if (awaits_shared_claim()) {
    current_ = false;
    return on_obstacle(unseen_claim_obstacle(registry_.host()));
  }
  if (need_ == Need::kStart && guest_to_check_) return check_mark();
  if (need_ == Need::kStart && holds_alone() && !disks_to_check_.empty()) return check_disk();
  need_ == Need::kInquire ? inquire() : try_to_claim();
}

void Claimant::inquire() {
  const uint64_t number = number_to_read_back();
  if (number != 0) return read_earlier(number);
  with_unread_end() ? read_end(*with_unread_end()) : read_stop(*with_unread_stop());
}

void Claimant::read_newest() {
  const bool is_told = awaits_shared_claim() && expected_number_ > number_ && !doubts_expected_;
  const uint64_t known = is_told ? expected_number_ : need_ == Need::kShare && may_have_gone_ ? 0 : number_;
  make(std::bind_front(&Storage::read_newest_claim, &registry_.storage(), claims_folder(vm_), known),
       then([this, asked = question_, is_told](const Result& result) {
         if (asked != question_) return;
         // A search of its own tells a storage that fails from one that lacks the claim.
         doubts_expected_ |= is_told && result.status == Status::kFailed;
         if (!is_told || !doubts_expected_) on_newest(result);
       }));
}

void Claimant::on_newest(const Result& result) {
  may_have_gone_ = result.status == Status::kFailed;
  if (result.status == Status::kFailed) return on_obstacle(storage_obstacle(result.error));
  slow_at_ = kNever;
  claims::Claim claim;
  if (result.status == Status::kOk && !from_text(result.content, claim)) {
    return on_obstacle(storage_obstacle(numbered(claims_folder(vm_), result.number) + " is damaged"));
  }
  if (std::exchange(number_, result.number) != result.number) ended_.clear();
  newest_ = std::move(claim);
  current_ = read_afresh_ = true;
  if (holds()) named_by_ = number_;
}

// One that is damaged, or is missing though it cannot have been deleted, ends the search, which has found nothing.
void Claimant::read_earlier(uint64_t number) {
  const auto on_claim = [this, asked = question_, number](const Result& result) {
    if (asked != question_) return;
    if (result.status == Status::kFailed) return on_obstacle(storage_obstacle(result.error));
    slow_at_ = kNever;
    const bool may_be_deleted = result.status == Status::kAbsent && number > registry_.claims_per_deletion();
    earlier_ = {.number = number, .claim = {}, .may_be_deleted = may_be_deleted};
    if (!from_text(result.content, earlier_->claim)) earlier_->claim.Clear();
  };
  registry_.storage().read(numbered(claims_folder(vm_), number), then(on_claim));
}

void Claimant::read_stop(const Holder& holder) {
  const auto on_stop = [this, asked = question_, token = holder.token()](const Result& result) {
    if (asked != question_) return;
    if (result.status == Status::kFailed) return on_obstacle(storage_obstacle(result.error));
    stops_read_.insert(token);
    if (result.status == Status::kOk) ends_read_[token].set_powered_off(true);
  };
  registry_.storage().read(stop_file(vm_, holder), then(on_stop));
}

// A source whose destination has claimed alone finds nothing to write.
void Claimant::list_own_ends() {
  for (const Exit& exit : std::exchange(exited_, {})) {
    for (const Holder& holder : newest_.holders()) {
      // Its host may have been renamed. Its token says that no other process is meant.
      const bool was_named_elsewhere = exit.adopted && !registry_.host().is(holder.host()) &&
                                       holder.first_token() != 0 && exit.process.first_token() != 0 &&
                                       is_same_process(holder, exit.process);
      if (was_named_elsewhere || stands_for(holder, exit.process, exit.adopted))
        ends_to_write_.push_back({holder, exit.end});
    }
  }
}

void Claimant::write_end() {
  const Exit& exit = ends_to_write_.front();
  const std::string path = (exit.is_later_stop ? stop_file : end_file)(vm_, exit.process);
  registry_.storage().create(path, to_text(exit.end), then([this](const Result& result) {
                               if (result.status == Status::kFailed) return on_obstacle(storage_obstacle(result.error));
                               ends_to_write_.erase(ends_to_write_.begin());
                             }));
}

void Claimant::read_end(const Holder& holder) {
  const auto on_end = [this, asked = question_, holder](const Result& result) {
    if (asked != question_) return;
    if (result.status == Status::kFailed) return on_obstacle(storage_obstacle(result.error));
    if (claims::End& end = ends_read_[holder.token()]; !from_text(result.content, end)) end.Clear();
  };
  registry_.storage().read(end_file(vm_, holder), then(on_end));
}

void Claimant::check_journal() {
  const auto on_mark = [this, asked = question_](const Result& result) {
    if (asked != question_) return;
    if (result.status == Status::kFailed) return on_obstacle(storage_obstacle(result.error));
    stale_ = result.number > journal_to_check_->length;
    if (!stale_) journal_to_check_.reset();
  };
  mark_for_start(registry_.storage(), journal_to_check_->files, journal_to_check_->length, then(on_mark));
}

claims::Claim Claimant::claim_to_write() const {
  claims::Claim claim;
  registry_.sign(*claim.add_holders() = *process_);
  if (need_ == Need::kShare) {
    Holder& destination = *claim.add_holders() = successor_;
    // No agent adopts a process that has yet to run, so it has had no other.
    destination.set_first_token(destination.token());
    claim.set_sealed(should_seal());
  }
  return claim;
}

// An adopted process may be of 0.3.0, and reads claims for itself to notice a false fence.
bool Claimant::should_seal() const {
  return registry_.terms().may_seal_claims() && floor_ == 0 && !newest_.sealed() &&
         number_ >= registry_.claims_per_deletion() && process_->first_token() == process_->token();
}

// They are of another VM that had the name, and `vm recover` may need the last of them.
bool Claimant::must_keep_earlier_claims() const {
  return number_ > registry_.claims_per_deletion() && kept_ < next_number() && !newest_.holders().empty() &&
         newest_.holders(0).vm_id() != process_->vm_id();
}

void Claimant::raise(const char* name, uint64_t size, uint64_t& known) {
  registry_.storage().extend(claims_folder(vm_) + '/' + name, size, then([this, &known](const Result& result) {
                               if (result.status == Status::kFailed) return on_obstacle(storage_obstacle(result.error));
                               known = result.number;
                             }));
}

// An inquiry reads back no further than to a process that has run, as this one has. If the call fails, a later claim
// shows the floor where it was.
void Claimant::delete_old_claims() {
  if (need_ != Need::kRun || !holds_alone() || floor_ == 0 || number_ < floor_ + registry_.claims_per_deletion())
    return;
  floor_ = number_;
  registry_.storage().delete_claims_before(claims_folder(vm_), number_);
}

bool Claimant::has_draft_of(const claims::Claim& claim) const {
  return draft_ && draft_->is_written && draft_->text == to_text(claim);
}

void Claimant::write_draft() {
  discard_draft();
  const uint64_t name = std::exchange(has_drafted_, true) ? registry_.new_token() : process_->token();
  draft_ = std::make_shared<Draft>(Draft{draft_file(vm_, name), to_text(claim_to_write())});
  const uint64_t known = need_ == Need::kShare ? number_ : 0;
  Storage& storage = registry_.storage();
  auto on_written = then([this, known](const Result& result) {
    if (draft_) on_draft(result, known);
  });
  make(std::bind_front(&Storage::write_draft, &storage, draft_->path, draft_->text, known),
       [&storage, path = draft_->path, wanted = std::weak_ptr{draft_}, on_written](const Result& result) mutable {
         if (wanted.expired() || result.status == Status::kFailed) storage.discard(path);
         on_written(result);
       });
}

// A source need not search, since only one claim can follow the one that it remembers. But the storage may have been
// replaced by one that lacks that claim.
void Claimant::on_draft(const Result& result, uint64_t known) {
  draft_->is_written = result.status == Status::kOk;
  if (result.status == Status::kFailed) return on_obstacle(storage_obstacle(result.error));
  slow_at_ = kNever;
  claims::Claim found;
  if (known == 0 || (from_text(result.content, found) && to_text(found) == to_text(newest_))) return;
  discard_draft();
  may_have_gone_ = true;
  current_ = false;
}

// One that is still being written is discarded when that call returns.
void Claimant::discard_draft() {
  const std::shared_ptr<Draft> draft = std::exchange(draft_, nullptr);
  if (draft && draft->is_written) registry_.storage().discard(draft->path);
}

void Claimant::check_mark() {
  check_marks(registry_, *guest_to_check_, then([this, asked = question_](const MarkCheck& found) {
                if (asked != question_) return;
                found.error.empty() ? guest_to_check_.reset() : on_obstacle(storage_obstacle(found.error));
              }));
}

// An NFS server keeps a dead host's locks until its lease ends, and until then no host's QEMU could open the disk.
// The claim comes first, since it is what ends a guest whose host was falsely fenced.
void Claimant::check_disk() {
  const auto on_answer = [this, asked = question_](const Result& result) {
    if (asked != question_) return;
    if (result.status == Status::kFailed) return on_obstacle(storage_obstacle(result.error));
    if (result.status == Status::kAbsent) return disks_to_check_.pop_back();
    on_obstacle(locked_disk_obstacle(disks_to_check_.back()));
  };
  registry_.storage().look_for_lock(disks_to_check_.back(), vm_.value, then(on_answer));
}

const Holder* Claimant::unproven(bool named) const {
  const auto& holders = newest_.holders();
  // Of two that are named, only one can have the grant. A host that writes no claims may have passed it on.
  const bool granted = need_ == Need::kRun || need_ == Need::kShare || need_ == Need::kTakeOver;
  if (granted && (named || std::ranges::any_of(holders, writes_no_claims))) return nullptr;
  const Holder* first = nullptr;
  for (const Holder& holder : holders) {
    // That destination needs the very number that this claim takes.
    const bool loses = (resumes() || need_ == Need::kTakeBack) && named && holder.claims_first();
    if (is_process(holder) || loses || has_ended(holder)) continue;
    // One of this host goes first, since a fence of its run may show that it is this very process.
    if (!first || holder.host() == process_->host()) first = &holder;
  }
  return first;
}

// If not, it finds the copy stale or begins a call. An end is read only after the proof that it has come, since a host
// writes how a process ended before it gives any other proof.
bool Claimant::may_resume() {
  const auto is_this_copy = [this](const Holder& holder) { return is_same_process(holder, *process_); };
  const bool named = std::ranges::any_of(newest_.holders(), is_this_copy);
  for (const Holder& other : newest_.holders()) {
    if (is_this_copy(other) || (named && other.claims_first())) continue;
    // This copy has been named, so a claim that leaves it out is a later one, whatever its epoch.
    const bool follows = other.lineage() == successor_.lineage();
    if (need_ == Need::kResume && (named || !follows)) continue;
    // A restore may have given the record another lineage since the handover.
    const bool is_related = named || follows || other.lineage() == process_->lineage();
    const bool is_successor =
        is_related && other.epoch() == successor_.epoch() && other.arrived_by() == successor_.arrived_by();
    if (is_successor && !ends_read_.contains(other.token())) {
      read_end(other);
      return false;
    }
    stale_ = !is_successor || !ends_read_.at(other.token()).never_ran();
    if (stale_) return false;
  }
  return true;
}

// An agent may adopt a process before it has seen any record of it.
void Claimant::inherit_description() {
  for (const Holder& earlier : newest_.holders()) {
    if (process_->has_spec() || !earlier.has_spec() || !is_same_process(earlier, *process_)) continue;
    *process_->mutable_spec() = earlier.spec();
    *process_->mutable_earlier_lineages() = earlier.earlier_lineages();
  }
}

void Claimant::try_to_claim() {
  const bool named = std::ranges::any_of(newest_.holders(), [&](const Holder& each) { return is_process(each); });
  inherit_description();
  if (need_ == Need::kTakeOver && !named) {
    current_ = false;
    return on_obstacle(storage_obstacle("the newest claim does not name the copy that has arrived"));
  }
  if (const Holder* holder = unproven(named)) return prove_ended(*holder);
  if (resumes() && !may_resume()) return;
  if (journal_to_check_) return check_journal();
  if (must_keep_earlier_claims()) return raise(kKeptName, next_number(), kept_);
  // A source whose storage fails should not be left with a claim that may yet appear.
  if (need_ == Need::kShare && !has_draft_of(claim_to_write())) return write_draft();

  // A claim follows one that has been read, and leaves out no process without proof.
  BATON_CHECK(current_ && !unconfirmed_ && !stale_ && !lacks_floor() && !unproven(named));
  registry_.sign(*process_);
  unconfirmed_ = claim_to_write();
  write_claim();
}

void Claimant::prove_ended(const Holder& holder) {
  if (const auto reported = reported_ends_.find(end_file(vm_, holder)); reported != reported_ends_.end()) {
    // No other step is taken until it is written.
    ends_to_write_.push_back({holder, reported->second});
    ended_.push_back(holder.token());
    return write_end();
  }
  registry_.prove_ended(
      vm_, holder,
      then([this, asked = question_, token = holder.token()](std::optional<cluster::ClaimObstacle> obstacle) {
        if (!obstacle) return ended_.push_back(token);
        current_ = false;
        if (asked == question_ && read_afresh_) on_obstacle(std::move(*obstacle));
      }));
}

void Claimant::write_claim() {
  check_own_claim(*unconfirmed_, registry_.host().value);
  const uint64_t number = next_number();
  const std::string path = numbered(claims_folder(vm_), number);
  const bool is_drafted = has_draft_of(*unconfirmed_);
  const bool in_pause = need_ == Need::kTakeOver;
  auto on_written = then([this, number, takes_draft_away = is_drafted && !in_pause](const Result& result) {
    takes_draft_away&& result.status != Status::kFailed ? draft_.reset() : discard_draft();
    if (result.status == Status::kFailed) return on_obstacle(storage_obstacle(result.error));
    floor_ = result.number;
    // A number below the floor may have been free only because its claim had been deleted.
    current_ = result.status == Status::kOk && number >= floor_;
    // The winner is not known until it has been read.
    newest_ = current_ ? std::move(*unconfirmed_) : claims::Claim{};
    number_ = number;
    unconfirmed_.reset();
    ended_.clear();
    if (current_) announced_ = adopted_ = false;
  });
  if (!is_drafted) return registry_.storage().create_claim(path, to_text(*unconfirmed_), std::move(on_written));
  make(std::bind_front(&Storage::publish, &registry_.storage(), draft_->path, path, in_pause), std::move(on_written));
}

void Claimant::on_obstacle(cluster::ClaimObstacle obstacle) {
  obstacle_ = std::move(obstacle);
  retry_.on_failure();
}

}  // namespace baton::storage
