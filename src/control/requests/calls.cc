// Admission, idempotency and the audit trail.
#include "control/requests/calls.h"

#include <absl/strings/ascii.h>
#include <absl/strings/cord.h>
#include <xxhash.h>

#include "control/requests/etags.h"
#include "control/requests/validation.h"
#include "control/state/canonical_bytes.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

constexpr size_t kMostInFlight = 20'000;
constexpr size_t kLongestKey = 200;
constexpr Duration kKeepTrying = 8s;
constexpr Duration kPlanAgainAfter = 100ms;
// A caller hears that its change is pending before the command line's first try runs out.
constexpr Duration kLongestWaitToHold = 1s;
constexpr Duration kFirstLookAfter = 2ms;
constexpr char kNotYet[] = "not-yet";
// A refusal may quote its request, and every controller keeps it for a day.
constexpr size_t kLongestRefusal = 2000;
// Topics share this many keys, so that none need ever be erased.
constexpr uint64_t kTopicKeys = 256;
// By Context::time_open(). A host that is well has called by then, even if it first tried two controllers that are
// silent. That takes it 5 s at most.
constexpr Duration kTimeToCall = 6750ms;

// Only hosts know of the revocations that a backup or an old disk lacks, and a controller starts again on either. So
// for its first few seconds it makes no change until enough of them have been heard.
bool awaits_revocations(const Context& context) {
  const Fleet& fleet = context.fleet;
  const bool has_certificates = !context.network.own_revocation_names().empty();
  if (!has_certificates || context.time_open() >= kTimeToCall) return false;
  if (context.awaits_majority() && !fleet.quorum().voters().empty()) return true;
  return 2 * fleet.unaccounted_hosts().size() + fleet.removed_hosts() > fleet.hosts().size();
}

uint64_t hash_of(const std::string& text, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(text.data(), text.size(), seed);
}

std::string key_of(const Calls::Subjects& subjects) {
  return keys::kTopic + std::to_string(hash_of(subjects.topic) % kTopicKeys);
}

std::set<uint64_t> hashes_of(const Calls::Subjects& subjects) {
  std::set<uint64_t> hashes;
  for (const std::string& part : subjects.parts) hashes.insert(hash_of(part, hash_of(subjects.topic)));
  return hashes;
}

absl::Status unconfirmed() {
  return absl::UnavailableError("the store did not confirm the change; repeat the call with the same key");
}

absl::Status is_pending(const cluster::Receipt& receipt, const std::string& awaited) {
  absl::Status status = ask_again(
      fmt::format("{} of {} is stored, but is pending: {}. It needs no other call, and a repeat with the same key "
                  "succeeds once it holds",
                  receipt.entry().call(), receipt.entry().subject(), awaited));
  status.SetPayload(kPending, absl::Cord(receipt.names().empty() ? "" : receipt.names(0)));
  return status;
}

absl::Status too_large() {
  return absl::InvalidArgumentError(
      "the change is larger than the store accepts in one write; make it in parts. A stock etcd allows 128 "
      "operations and 1.5 MiB, unless its operator raises --max-txn-ops and --max-request-bytes. That is enough to set "
      "the bandwidth of 124 hosts");
}

std::string subject_of(const std::vector<std::string>& names) {
  if (names.size() <= 1) return names.empty() ? "" : names.front();
  return fmt::format("{} and {} more", names.front(), names.size() - 1);
}

absl::StatusOr<cluster::Receipt> outcome_of(const cluster::Receipt& receipt) {
  if (receipt.refusal_code() == 0) return receipt;
  return absl::Status(static_cast<absl::StatusCode>(receipt.refusal_code()), receipt.refusal());
}

}  // namespace

absl::Status yield_to_later_calls(Calls::Write& write, const Calls::Subjects& subjects,
                                  const absl::StatusOr<Revision>& seen, const Fleet& fleet) {
  if (!seen.ok()) return seen.status();
  const store::Condition unchanged = fleet.no_new_decisions(key_of(subjects));
  write.transaction.conditions.push_back(unchanged);
  if (unchanged.revision <= *seen) return absl::OkStatus();
  for (const uint64_t hash : hashes_of(subjects)) {
    const Receipt* last = fleet.last_decision_on(hash);
    if (!last || last->revision <= *seen) continue;
    const v1::AuditEntry& call = last->record.entry();
    return refused("since you looked, {} has called {} ({}); look again, and ask anew if you still want to",
                   call.caller(), call.call(), call.subject());
  }
  return absl::OkStatus();
}

v1::EndedProcess present_process_of(const cluster::VmRecord& record) {
  v1::EndedProcess process;
  process.set_host(record.owner());
  process.set_epoch(record.epoch());
  return process;
}

const Vm* vm_of(const cluster::Receipt& receipt, int index, const Fleet& fleet) {
  const Vm* vm = fleet.vm(receipt.names(index));
  // A receipt from before 0.3.0 may have no ids.
  return vm && (index >= receipt.vm_ids_size() || vm->record.id() == receipt.vm_ids(index)) ? vm : nullptr;
}

bool is_final(const absl::Status& status) {
  return !absl::IsUnavailable(status) && !absl::IsCancelled(status) && !status.GetPayload(kRetryAfterMs);
}

absl::Status not_yet(std::string_view why) {
  absl::Status status = absl::UnavailableError(std::string(why));
  status.SetPayload(kNotYet, absl::Cord());
  return status;
}

absl::Status ask_again(std::string_view why) {
  absl::Status status = absl::UnavailableError(std::string(why));
  status.SetPayload(kRetryAfterMs, absl::Cord("100"));
  return status;
}

absl::Status overloaded(std::string_view what) {
  absl::Status status = absl::ResourceExhaustedError(
      fmt::format("this controller has too many {}; try again in 500 ms, or ask another", what));
  status.SetPayload(kRetryAfterMs, absl::Cord("500"));
  return status;
}

absl::Status not_found(std::string_view kind, const std::string& name) {
  if (absl::Status status = validate_name(kind, name); !status.ok()) return status;
  return absl::NotFoundError(fmt::format("there is no {} named {}; see `baton {} list`", kind, name,
                                         absl::AsciiStrToLower(std::string(kind))));
}

uint64_t Calls::fingerprint_of(const google::protobuf::MessageLite& message) {
  const std::string bytes = canonical_bytes(message);
  return XXH3_64bits(bytes.data(), bytes.size());
}

absl::Status Calls::token_is_lost() {
  return absl::OutOfRangeError(
      "this store does not hold the moment that the token stands for: it has been restored or rolled back since, or "
      "the token is another cluster's or very old. Your changes from before it may be lost; read again without it");
}

bool Calls::has_passed_through(const ReadToken& token) const {
  cluster::StorePosition position;
  position.set_generation(token.generation);
  position.set_timeline(token.timeline);
  position.set_revision(token.revision);
  const Revision newest = std::max<Revision>(context_.store.position().revision(), context_.fleet.shown());
  return continuity(position, context_.store.record(), newest) == Continuity::kKept;
}

bool Calls::is_recent_enough(const Recency& recency) const {
  if (recency.max_age == 0s || !barrier_.is_fresh_within(recency.max_age)) return false;
  return !recency.after ||
         (recency.after->revision <= context_.fleet.caught_up() && has_passed_through(*recency.after));
}

void Calls::when_fresh(std::function<void(const absl::Status&)> then) {
  // Another controller may have the right store.
  if (context_.store.state() != v1::Cluster::READY) return then(absl::UnavailableError(context_.store.advice()));
  if (in_flight_ >= kMostInFlight) return then(overloaded("calls under way"));
  ++in_flight_;
  barrier_.await([this, principal = queue_.running_for(), then = std::move(then)](bool fresh) mutable {
    // A caller whose token is lost gets no other to put in its place, or after a change it would never learn of that.
    const std::optional<ReadToken>& after = principal.recency.after;
    if (fresh && (!after || has_passed_through(*after))) principal.on_fresh();
    queue_.add(principal, [this, fresh, check_again = principal.check_again, then = std::move(then)] {
      --in_flight_;
      then(fresh ? check_again()
                 : ask_again("this controller cannot reach the store; repeat the call, on any controller. If that "
                             "lasts, its log says why"));
    });
  });
}

void Calls::run(Request request, Plan plan, Awaited awaited, Reply<cluster::Receipt> done) {
  if (request.key.size() > kLongestKey) {
    return done(absl::InvalidArgumentError(fmt::format("an idempotency key may be {} bytes at most", kLongestKey)));
  }
  const bool repeatable = !request.key.empty();
  if (!repeatable) {
    request.key = context_.new_name(fmt::format("{}-{:x}", context_.options.name, context_.options.instance));
  }
  if (awaited) done = once_it_holds(std::move(awaited), std::move(done));
  try_change(std::make_shared<Change>(Change{std::move(request), std::move(plan), std::move(done),
                                             context_.now() + kKeepTrying, queue_.running_for(), repeatable}));
}

// An attempt that reached the store just ahead of the change may not be in the mirror yet.
Reply<cluster::Receipt> Calls::once_it_holds(Awaited awaited, Reply<cluster::Receipt> done) {
  return [this, awaited = std::move(awaited), done = std::move(done)](const absl::StatusOr<cluster::Receipt>& receipt) {
    if (!receipt.ok()) return done(receipt);
    ++in_flight_;
    barrier_.await([this, pending = Pending{*receipt, awaited, done, context_.now()}](bool fresh) {
      if (fresh) return look_at(pending);
      --in_flight_;
      pending.done(is_pending(pending.receipt, "this controller has lost touch with the store"));
    });
  };
}

void Calls::look_at(Pending pending) {
  const std::string awaited = pending.awaited(pending.receipt);
  const Duration waited = context_.now() - pending.since;
  if (!awaited.empty() && waited < kLongestWaitToHold) {
    pending_.push_back(std::move(pending));
    return pending_alarm_.ring_within(std::min(kFirstLookAfter + waited / 4, kLongestWaitToHold - waited));
  }
  --in_flight_;
  awaited.empty() ? pending.done(pending.receipt) : pending.done(is_pending(pending.receipt, awaited));
}

void Calls::look_at_pending() {
  for (Pending& pending : std::exchange(pending_, {})) look_at(std::move(pending));
}

void Calls::try_change(const std::shared_ptr<Change>& change) {
  when_fresh([this, change](absl::Status status) {
    // Only the first try runs in its caller's turn.
    if (status.ok()) status = change->principal.check_again();
    if (!status.ok()) return change->done(change->outcome_unknown && is_final(status) ? unconfirmed() : status);
    const Request& request = change->request;
    if (const Receipt* receipt = find(context_.fleet.receipts(), request.key)) {
      const cluster::Receipt& record = receipt->record;
      // What a call on cordons means depends on who makes it.
      const bool is_about_cordons = request.call.ends_with("Hosts") || request.call == "StartDrain";
      if (is_about_cordons && record.entry().caller() != request.caller.value) {
        return change->done(absl::InvalidArgumentError(
            fmt::format("this idempotency key was used by {}; use a new one", record.entry().caller())));
      }
      if (record.entry().call() == request.call && record.fingerprint() == request.fingerprint) {
        return change->done(outcome_of(record));
      }
      return change->done(absl::InvalidArgumentError(
          fmt::format("this idempotency key was used for a different {}; use a new one", record.entry().call())));
    }
    absl::StatusOr<Write> write = change->plan();
    if (write.ok() && awaits_revocations(context_)) {
      if (write->afterwards) write->afterwards({.kind = store::Outcome::Kind::kConflict});
      write = not_yet("this controller has just started, and too few hosts have attached yet; repeat the call");
    }
    write.ok() ? commit(change, *std::move(write)) : on_no_plan(change, write.status());
  });
}

void Calls::try_waiting() {
  for (const auto& change : std::exchange(waiting_, {})) try_change(change);
}

void Calls::on_no_plan(const std::shared_ptr<Change>& change, const absl::Status& why) {
  if (why.GetPayload(kNotYet) && context_.now() < change->give_up) {
    waiting_.push_back(change);
    return alarm_.ring_within(kPlanAgainAfter);
  }
  // Another try may be on its way to the store, or have got there already. The receipt decides between them.
  if (is_final(why) && (change->repeatable || change->outcome_unknown)) return commit(change, {}, why);
  change->done(change->outcome_unknown ? unconfirmed() : why);
}

void Calls::commit(const std::shared_ptr<Change>& change, Write write, const absl::Status& refusal) {
  cluster::Receipt receipt;
  receipt.set_refusal_code(static_cast<uint32_t>(refusal.code()));
  receipt.set_refusal(refusal.message().size() <= kLongestRefusal ? std::string(refusal.message())
                                                                  : "the call was refused; look for a very long name");
  *receipt.mutable_created() = context_.moment();
  if (context_.options.steady_clock != 0) {
    receipt.set_steady_clock(context_.options.steady_clock);
    receipt.set_steady_ms(to_ms(context_.now().time_since_epoch()));
  }
  receipt.mutable_entry()->set_at(context_.wall_ms());
  receipt.mutable_entry()->set_caller(change->request.caller.value);
  receipt.mutable_entry()->set_call(change->request.call);
  const char* link = write.names.empty() || write.about.empty() ? "" : " of ";
  receipt.mutable_entry()->set_subject(subject_of(write.names) + link + subject_of(write.about) +
                                       (write.detail.empty() ? "" : ": " + write.detail));
  receipt.set_fingerprint(change->request.fingerprint);
  receipt.mutable_names()->Add(write.names.begin(), write.names.end());
  receipt.mutable_vm_ids()->Add(write.vm_ids.begin(), write.vm_ids.end());
  if (write.ended) *receipt.mutable_ended() = *write.ended;
  Names topic_keys;
  for (const Subjects& subjects : write.decides) {
    for (const uint64_t hash : hashes_of(subjects)) receipt.add_decided(hash);
    topic_keys.insert(key_of(subjects));
  }
  for (const std::string& key : topic_keys) write.transaction.puts.push_back({key, "decided"});
  swap_in(write.transaction, keys::kReceipt + change->request.key, 0, receipt);

  ++in_flight_;
  context_.commit(std::move(write.transaction),
                  [this, change, receipt, afterwards = std::move(write.afterwards)](const store::Outcome& outcome) {
                    --in_flight_;
                    if (afterwards) afterwards(outcome);
                    if (committed(outcome)) return change->done(outcome_of(receipt));
                    if (outcome.rejected && receipt.refusal_code() == 0) return on_no_plan(change, too_large());
                    change->outcome_unknown |= unknown(outcome);
                    context_.now() < change->give_up ? try_change(change) : change->done(unconfirmed());
                  });
}

}  // namespace baton::control
