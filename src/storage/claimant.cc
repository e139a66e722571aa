// Makes one call at a time, and works out the next afresh from what is needed by then.
#include "storage/claimant.h"

#include "storage/claim_files.h"

namespace baton::storage {
namespace {

using claims::Holder;
using Status = Result::Status;

// A healthy network filesystem takes some tens of milliseconds for a claim.
constexpr Duration kSlowAfter = 5s;
// For kArrive. A small VM, which a second read would slow, has moved by then.
constexpr Duration kReadAgainAfter = 1s;

bool is_same_copy(const Holder& one, const Holder& other) {
  return one.host() == other.host() && one.vm_id() == other.vm_id() && one.lineage() == other.lineage() &&
         one.epoch() == other.epoch() && one.arrived_by() == other.arrived_by();
}

bool is_same_holder(const Holder& one, const Holder& other) {
  return is_same_copy(one, other) && one.token() == other.token();
}

bool writes_no_claims(const Holder& holder) {
  return holder.token() == 0;
}

}  // namespace

Claimant::Claimant(Registry& registry, VmName vm, bool adopted)
    : registry_(registry), vm_(std::move(vm)), adopted_(adopted) {}

template <typename Handler>
auto Claimant::then(Handler handler) {
  calling_ = true;
  return lifetime_.guard([this, handler = std::move(handler)](auto answer) {
    calling_ = false;
    handler(std::move(answer));
    // The agent may destroy this object, so it is given a copy of the name.
    registry_.listener().on_claim_news(VmName{vm_.value});
  });
}

void Claimant::on_process(Holder process) {
  process.set_host(registry_.host().value);
  process.set_token(registry_.new_token());
  process_ = std::move(process);
  start_over();
}

void Claimant::on_process_ended() {
  if (announced_) {
    ends_to_write_.push_back(*process_);
  } else if (process_ && process_->registration() != 0) {
    // It has been signed, and so a claim may name it.
    exited_.push_back(*process_);
  }
  if (std::exchange(adopted_, false)) {
    registry_.drop_adopted(vm_);
    dropped_ = true;
  }
  process_.reset();
  announced_ = false;
  start_over();
}

void Claimant::start_over() {
  ++question_;
  current_ = current_ && holds();
  read_afresh_ = false;
  stale_ = false;
  slow_at_ = kNever;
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
  return need_ == Need::kNothing || holds_alone() || obstacle_.has_claimed_by();
}

bool Claimant::has_heard_lately(Time now) const {
  return read_at_ > now - 2 * kReadAgainAfter;
}

bool Claimant::is_cut_off(Time now, Duration at_least) const {
  return now - at_least >= slow_at_ - kSlowAfter && !obstacle_.why().empty() && !obstacle_.has_claimed_by() &&
         !has_calls_left();
}

bool Claimant::is_met() const {
  if (!process_ || need_ == Need::kNothing) return true;
  if (need_ == Need::kReceive) return announced_;
  if (need_ == Need::kArrive) return current_;
  return need_ == Need::kShare ? shares_with(successor_) : holds_alone() || stale_;
}

// An earlier run named an adopted process by another token. But a store that went back gives an epoch out again, so
// nothing tells that process from a twin which that run may still have.
bool Claimant::is_process(const Holder& holder) const {
  return is_same_holder(holder, *process_) ||
         (adopted_ && is_same_copy(holder, *process_) && registry_.answers_for(vm_, holder));
}

// For a holder other than the present process.
bool Claimant::has_ended(const Holder& holder) const {
  return writes_no_claims(holder) || registry_.answers_for(vm_, holder) ||
         std::ranges::count(ended_, holder.token()) > 0;
}

Time Claimant::advance(Time now, Need need, const Holder& successor) {
  if (need != need_ || !is_same_holder(successor, successor_)) {
    need_ = need;
    successor_ = successor;
    start_over();
  }
  read_at_ = std::min(read_at_, now);
  const Time read_again = need_ == Need::kArrive ? read_at_ + kReadAgainAfter : kNever;
  if (need_ == Need::kArrive) current_ = now < read_again;
  if (current_) list_own_ends();
  if (current_ && process_ && need_ == Need::kReceive) {
    registry_.sign(*process_);
    announced_ = true;
  }
  const bool idle = is_met() && !has_calls_left();
  // Until the agent has a run, it waits for a controller and not for the storage.
  if (!registry_.has_begun() || (idle && registered() && !awaits_registry())) {
    slow_at_ = kNever;
    obstacle_.Clear();
    return read_again;
  }

  slow_at_ = std::min(slow_at_, now + kSlowAfter);
  if (!registry_.error().empty()) obstacle_ = storage_obstacle(registry_.error());
  if (now >= slow_at_ && obstacle_.why().empty()) {
    obstacle_ = storage_obstacle(fmt::format("it does not answer host {}", registry_.host().value));
  }
  // No event marks the time at which is_cut_off becomes true.
  const Time look_again = now < slow_at_ ? slow_at_ : now + 1s;
  if (idle || calling_ || !registry_.registered()) return look_again;
  if (const Time due = retry_.due(now); now < due) return std::min(due, look_again);
  take_step();
  return calling_ ? look_again : now;
}

void Claimant::take_step() {
  if (unconfirmed_) return write_claim();
  if (!ends_to_write_.empty()) return write_end();
  current_ ? try_to_claim() : read_newest();
}

void Claimant::read_newest() {
  // Only a search from 0 shows that this host can write.
  const uint64_t known = need_ == Need::kArrive ? 0 : number_;
  registry_.storage().read_newest(claims_folder(vm_), known, then([this, asked = question_](const Result& result) {
                                    if (asked == question_) on_newest(result);
                                  }));
}

void Claimant::on_newest(const Result& result) {
  if (result.status == Status::kFailed) return on_obstacle(storage_obstacle(result.error));
  slow_at_ = kNever;
  claims::Claim claim;
  if (result.status == Status::kOk && !from_text(result.content, claim)) {
    return on_obstacle(storage_obstacle(numbered(claims_folder(vm_), result.number) + " is damaged"));
  }
  if (std::exchange(number_, result.number) != result.number) ended_.clear();
  newest_ = std::move(claim);
  current_ = read_afresh_ = true;
  read_at_ = kNever;
}

// A source whose destination has claimed alone finds nothing to write.
void Claimant::list_own_ends() {
  for (const Holder& exited : std::exchange(exited_, {})) {
    if (names(exited)) ends_to_write_.push_back(exited);
  }
}

void Claimant::write_end() {
  registry_.storage().create(end_file(vm_, ends_to_write_.front()), "", then([this](const Result& result) {
                               if (result.status == Status::kFailed) return on_obstacle(storage_obstacle(result.error));
                               ends_to_write_.erase(ends_to_write_.begin());
                             }));
}

void Claimant::try_to_claim() {
  const auto& holders = newest_.holders();
  const bool named = std::ranges::any_of(holders, [&](const Holder& each) { return is_process(each); });
  // Of two that are named, only one can have the grant. A host that writes no claims may have passed it on.
  const bool runs = need_ == Need::kRun || need_ == Need::kShare;
  const bool has_grant = runs && (named || std::ranges::any_of(holders, writes_no_claims));
  const Holder* unproven = nullptr;
  for (const Holder& holder : holders) {
    if (has_grant || is_process(holder) || has_ended(holder)) continue;
    // One of this host goes first, since a fence of its run may show that it is this very process.
    if (!unproven || holder.host() == process_->host()) unproven = &holder;
  }
  if (unproven) return prove_ended(*unproven);
  const auto succeeded = [&](const Holder& each) {
    return each.lineage() == successor_.lineage() && each.epoch() >= successor_.epoch();
  };
  stale_ = need_ == Need::kResume && !named && std::ranges::any_of(holders, succeeded);
  if (stale_) return;

  registry_.sign(*process_);
  *unconfirmed_.emplace().add_holders() = *process_;
  if (need_ == Need::kShare) *unconfirmed_->add_holders() = successor_;
  write_claim();
}

void Claimant::prove_ended(const Holder& holder) {
  registry_.prove_ended(
      vm_, holder,
      then([this, asked = question_, token = holder.token()](std::optional<cluster::ClaimObstacle> obstacle) {
        if (!obstacle) return ended_.push_back(token);
        current_ = false;
        if (asked == question_ && read_afresh_) on_obstacle(std::move(*obstacle));
      }));
}

void Claimant::write_claim() {
  const std::string path = numbered(claims_folder(vm_), number_ + 1);
  registry_.storage().create(path, to_text(*unconfirmed_), then([this](const Result& result) {
                               if (result.status == Status::kFailed) return on_obstacle(storage_obstacle(result.error));
                               current_ = result.status == Status::kOk;
                               // The winner is not known until it has been read.
                               newest_ = current_ ? std::move(*unconfirmed_) : claims::Claim{};
                               ++number_;
                               unconfirmed_.reset();
                               ended_.clear();
                               if (current_) announced_ = adopted_ = false;
                             }));
}

void Claimant::on_obstacle(cluster::ClaimObstacle obstacle) {
  obstacle_ = std::move(obstacle);
  retry_.on_failure();
}

}  // namespace baton::storage
