// Reads back through the VM's claims, and then erases from the oldest on. So if it stops half way and a restore brings
// the record back, the VM has its newest state or none.
#include "storage/eraser.h"

#include "storage/claim_files.h"

namespace baton::storage {

using Status = Result::Status;

Eraser::Eraser(Registry& registry, VmName vm, uint64_t vm_id)
    : registry_(registry), vm_(std::move(vm)), vm_id_(vm_id) {}

Time Eraser::advance(Time now) {
  if (finished() || !registry_.registered()) return kNever;
  if (now >= slow_at_) obstacle_ = registry_.silence();
  if (slow_at_ != kNever) return now < slow_at_ ? slow_at_ : kNever;
  if (const Time due = retry_.due(now); now < due) return due;
  (this->*step_)();
  return slow_at_ = now + kSlowAfter;
}

Storage::Done Eraser::then(std::function<void(const Result&)> handler) {
  return lifetime_.guard([this, handler = std::move(handler)](const Result& result) {
    if (result.status == Status::kFailed) return on_answer(storage_obstacle(result.error));
    handler(result);
    on_answer({});
  });
}

void Eraser::on_answer(cluster::ClaimObstacle obstacle) {
  slow_at_ = kNever;
  obstacle_ = std::move(obstacle);
  if (!obstacle_.why().empty()) retry_.on_failure();
  // The agent may destroy this object, so it is given a copy of the name.
  registry_.listener().on_claim_news(VmName{vm_.value});
}

// A search from 0 would fail on a storage that is full, which is just when an operator deletes VMs.
void Eraser::read_first() {
  registry_.storage().read(numbered(claims_folder(vm_), 1), then([this](const Result& result) {
                             step_ = result.status == Status::kOk ? &Eraser::read_newest : nullptr;
                           }));
}

void Eraser::read_newest() {
  const auto on_newest = [this](const Result& result) {
    step_ = nullptr;
    claims::Claim claim;
    if (!from_text(result.content, claim)) return;
    number_ = result.number;
    std::ranges::copy_if(claim.holders(), std::back_inserter(unproven_), [this](const claims::Holder& holder) {
      return !writes_no_claims(holder) && !registry_.answers_for(vm_, holder);
    });
    step_ = unproven_.empty() ? &Eraser::mark : &Eraser::prove_ended;
  };
  registry_.storage().read_newest(claims_folder(vm_), 1, then(on_newest));
}

void Eraser::prove_ended() {
  const auto on_verdict = [this](const std::optional<cluster::ClaimObstacle>& obstacle) {
    if (obstacle && !obstacle->has_claimed_by()) return on_answer(*obstacle);
    unproven_.pop_back();
    if (unproven_.empty()) step_ = &Eraser::mark;
    if (obstacle) step_ = nullptr;
    on_answer({});
  };
  registry_.prove_ended(vm_, unproven_.back(), lifetime_.guard(on_verdict));
}

void Eraser::mark() {
  registry_.storage().create(deletion_file(vm_, vm_id_), "", then([this](const Result&) { go_back_to(number_); }));
}

void Eraser::read_claim() {
  const auto on_claim = [this](const Result& result) {
    claims::Claim claim;
    if (from_text(result.content, claim) && is_anothers_claim(claim.holders(0).vm_id(), vm_id_)) {
      return go_back_to(claim_before_row(number_, claim.same_vm_since()));
    }
    own_.push_back({number_, result.content.find("\narrival:") + 1});
    go_back_to(number_ - 1);
  };
  registry_.storage().read(numbered(claims_folder(vm_), number_), then(on_claim));
}

void Eraser::cut_arrival() {
  registry_.storage().truncate(numbered(claims_folder(vm_), own_.back().number), own_.back().bare_size,
                               then([this](const Result&) { step_ = &Eraser::remove_folder; }));
}

void Eraser::remove_folder() {
  registry_.storage().remove_folder(guest_folder(vm_, vm_id_, own_.back().number), then([this](const Result&) {
                                      own_.pop_back();
                                      turn_to_oldest();
                                    }));
}

void Eraser::go_back_to(uint64_t number) {
  number_ = number;
  step_ = &Eraser::read_claim;
  if (number == 0) turn_to_oldest();
}

void Eraser::turn_to_oldest() {
  step_ = own_.empty() ? nullptr : own_.back().bare_size == 0 ? &Eraser::remove_folder : &Eraser::cut_arrival;
}

}  // namespace baton::storage
