// The transactions that hosts ask for. Each checks, as it commits, that the host's run is the latest and not fenced.
#pragma once

#include <functional>
#include <optional>

#include "control/state/context.h"
#include "control/state/journal.h"

namespace baton::control {

class HostWrites {
 public:
  struct Author {
    HostName host;
    RunNumber run;
  };
  // Gets the reply or a Superseded; or nothing if the outcome is unknown.
  using Done = std::function<void(std::optional<cluster::ControllerMessage>)>;

  // Gives the other host that could start the VM now, or null.
  using NextOwner = std::function<const Host*(const cluster::VmRecord&)>;

  // Whether enough voters are up to confirm a new timeline.
  using HasQuorum = std::function<bool()>;

  HostWrites(Context& context, NextOwner next_owner, HasQuorum has_quorum)
      : context_(context), next_owner_(std::move(next_owner)), has_quorum_(std::move(has_quorum)) {}

  // Registers the run after the one in the mirror. `done` learns the result from the mirror too.
  // `former` is the host that has been renamed to this one, or null.
  void register_run(const cluster::Hello& hello, const Host* former, std::function<void()> done);
  void set_levels(const Host& host, RunNumber run, const cluster::HostHeartbeat& heartbeat, const Done& done);
  void change(Author author, cluster::ChangeRequest request, Done done);
  void append(Author author, const cluster::AppendRequest& request, Done done);

 private:
  struct Change {
    Author author;
    cluster::ChangeRequest request;
    Done done;
    int tries = 0;
  };
  struct Append {
    Author author;
    std::string vm;
    Journal journal;
    Journal::Writer writer;
    uint64_t expected_length = 0;
    Done done;
  };

  // `record` is what the store is believed to hold at `revision`, where 0 means no such VM.
  void try_change(Change change, const cluster::VmRecord& record, Revision revision);
  bool could_soon_hand_over(const cluster::VmRecord& record, const cluster::Change& change) const;
  bool apply(cluster::VmRecord& record, const Author& author, const cluster::Change& change) const;
  void on_change_outcome(Change change, const store::Outcome& outcome);
  void explain_refused_append(Append append);
  bool may_journal(const Author& author, const std::string& vm, const journal::Entry& entry);

  Context& context_;
  NextOwner next_owner_;
  HasQuorum has_quorum_;
  Time next_refusal_note_ = Time::min();
};

// Its owner is told to start no process of it for now.
bool may_not_start(const cluster::VmRecord& record, Revision revision, const Context& context);
// A null `record` means that there was no such VM.
cluster::RecordView record_view(const std::string& vm, const cluster::VmRecord* record, Revision revision,
                                const Context& context);
cluster::ControllerMessage superseded(bool fenced);

}  // namespace baton::control
