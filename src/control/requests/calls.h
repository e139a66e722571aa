// How every API call is carried out. A read waits for a fresh mirror, unless the mirror is as recent as its caller
// asks. A change always does, and is then one transaction that includes its receipt, so that it takes effect once
// however often it is sent. A refusal has a receipt too, so that no other try of the call can take effect afterwards.
#pragma once

#include <fmt/core.h>

#include <memory>
#include <optional>

#include "control/cluster/barrier.h"
#include "control/requests/api.h"
#include "control/requests/call_queue.h"

namespace baton::control {

class Calls {
 public:
  struct Request {
    Request(Caller caller, std::string call, const auto& message)
        : caller(std::move(caller)),
          call(std::move(call)),
          key(message.idempotency_key()),
          fingerprint(fingerprint_of(without_etags(message))) {}

    Caller caller;
    std::string call;
    std::string key;
    uint64_t fingerprint;
  };
  // Things on which an operator's latest call should stand, where no record can show that one was made: it may have
  // erased the record, or changed nothing. Receipts show it instead.
  struct Subjects {
    // Such as "drain NAME".
    std::string topic;
    // Its parts, if they are decided separately.
    Names parts = {""};
  };
  struct Write {
    store::Transaction transaction;
    // What it makes or changes.
    std::vector<std::string> names;
    // If the answer shows VMs, their ids. A repeat must not show a later VM of the same name.
    std::vector<uint64_t> vm_ids;
    // For the audit trail, which outlives migrations and drains: their VM, or their hosts.
    std::vector<std::string> about;
    // For the audit trail too: the values that were set.
    std::string detail;
    // What a request from before this one must leave alone.
    std::vector<Subjects> decides;
    // The process that it orders to end, if any.
    std::optional<v1::EndedProcess> ended;
    // Called once the outcome is in.
    std::function<void(const store::Outcome&)> afterwards;
  };
  // Decides from the mirror. It is called again after a conflict, and for a while if it answers not_yet().
  using Plan = std::function<absl::StatusOr<Write>()>;
  // Says what could still act against a change that is stored, going by a mirror that has the change. Empty: nothing.
  using Awaited = std::function<std::string(const cluster::Receipt&)>;

  Calls(Context& context, Barrier& barrier)
      : context_(context),
        barrier_(barrier),
        queue_(context.timers),
        alarm_(context.timers, [this] { try_waiting(); }),
        pending_alarm_(context.timers, [this] { look_at_pending(); }) {}

  CallQueue& queue() { return queue_; }

  void when_fresh(std::function<void(const absl::Status&)> then);

  // An answer that would permit a reboot is never an old one.
  template <typename Response>
  void read(Reply<Response> reply, auto answer) {
    const Principal& principal = queue_.running_for();
    if (is_recent_enough(principal.recency) && principal.check_again().ok()) {
      if (absl::StatusOr<Response> response = answer(); !response.ok() || !permits_reboot(*response)) {
        principal.on_fresh();
        return reply(std::move(response));
      }
    }
    read_strictly(std::move(reply), std::move(answer));
  }
  // For a request that may ask for the etag of the moment at which its caller decided on a change.
  template <typename Response>
  void read(const auto& request, Reply<Response> reply, auto answer) {
    request.has_decided_at() || request.waited_ms() != 0 ? read_strictly(std::move(reply), std::move(answer))
                                                         : read(std::move(reply), std::move(answer));
  }
  // Whatever age its caller allows.
  template <typename Response>
  void read_strictly(Reply<Response> reply, auto answer) {
    when_fresh([this, after = queue_.running_for().recency.after, reply = std::move(reply),
                answer = std::move(answer)](absl::Status status) {
      if (status.ok() && after && !has_passed_through(*after)) status = token_is_lost();
      status.ok() ? reply(answer()) : reply(status);
    });
  }

  // `answer` makes the response from the receipt's names, whether the change was made now or by an earlier call.
  // Either way it is not called while anything is `awaited`. If that lasts, the call is answered as pending.
  template <typename Response>
  void change(Request request, Reply<Response> reply, Plan plan, auto answer, Awaited awaited = {}) {
    run(std::move(request), std::move(plan), std::move(awaited),
        [reply = std::move(reply), answer = std::move(answer)](const absl::StatusOr<cluster::Receipt>& receipt) {
          if (!receipt.ok()) return reply(receipt.status());
          if constexpr (requires { answer(receipt->names(), *receipt); }) {
            reply(answer(receipt->names(), *receipt));
          } else {
            reply(answer(receipt->names()));
          }
        });
  }

 private:
  struct Change {
    Request request;
    Plan plan;
    Reply<cluster::Receipt> done;
    Time give_up;
    Principal principal;
    // Its caller gave it a key, and so may have sent it elsewhere too.
    bool repeatable = false;
    // One of its writes may have committed, or may yet.
    bool outcome_unknown = false;
  };

  struct Pending {
    cluster::Receipt receipt;
    Awaited awaited;
    Reply<cluster::Receipt> done;
    Time since;
  };

  // A caller that repeats its call under the same key may have read the resource again meanwhile.
  static auto without_etags(auto message) {
    if constexpr (requires { message.clear_etag(); }) message.clear_etag();
    if constexpr (requires { message.clear_etags(); }) message.clear_etags();
    return message;
  }
  static uint64_t fingerprint_of(const google::protobuf::MessageLite& message);
  static absl::Status token_is_lost();
  // Of the store, as far as this controller knows it.
  bool has_passed_through(const ReadToken& token) const;
  bool is_recent_enough(const Recency& recency) const;
  void run(Request request, Plan plan, Awaited awaited, Reply<cluster::Receipt> done);
  Reply<cluster::Receipt> once_it_holds(Awaited awaited, Reply<cluster::Receipt> done);
  void look_at(Pending pending);
  void look_at_pending();
  void try_change(const std::shared_ptr<Change>& change);
  void try_waiting();
  void on_no_plan(const std::shared_ptr<Change>& change, const absl::Status& why);
  void commit(const std::shared_ptr<Change>& change, Write write, const absl::Status& refusal = absl::OkStatus());

  Context& context_;
  Barrier& barrier_;
  CallQueue queue_;
  size_t in_flight_ = 0;
  std::vector<std::shared_ptr<Change>> waiting_;
  Alarm alarm_;
  std::vector<Pending> pending_;
  Alarm pending_alarm_;
};

// What deleting a VM or ending a copy decides. There may soon be no record to show it.
inline Calls::Subjects existence_of(const std::string& vm) {
  return {"VM " + vm};
}

// Refuses if a call has decided any of the subjects since `seen`, and otherwise has the store refuse if one does first.
absl::Status yield_to_later_calls(Calls::Write& write, const Calls::Subjects& subjects,
                                  const absl::StatusOr<Revision>& seen, const Fleet& fleet);
// The same, as the last step of a plan.
inline absl::StatusOr<Calls::Write> unless_overtaken(Calls::Write write, const Calls::Subjects& subjects,
                                                     const absl::StatusOr<Revision>& seen, const Fleet& fleet) {
  if (absl::Status status = yield_to_later_calls(write, subjects, seen, fleet); !status.ok()) return status;
  return write;
}

// False if the status tells the caller to repeat the call.
bool is_final(const absl::Status& status);
// For a plan that may succeed in a few seconds.
absl::Status not_yet(std::string_view why);
// For one that has waited so long that its caller should hear why.
absl::Status ask_again(std::string_view why);

absl::Status overloaded(std::string_view what);
// `kind` is "VM", "host" and so on.
absl::Status not_found(std::string_view kind, const std::string& name);

template <typename... Args>
absl::Status refused(fmt::format_string<Args...> format, Args&&... args) {
  return absl::FailedPreconditionError(fmt::format(format, std::forward<Args>(args)...));
}

v1::EndedProcess present_process_of(const cluster::VmRecord& record);
// The VM that one of a receipt's names stood for, or null if that VM is gone.
const Vm* vm_of(const cluster::Receipt& receipt, int index, const Fleet& fleet);

}  // namespace baton::control
