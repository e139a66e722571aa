// What the state machines ask their host to do. They do nothing themselves, and have no clock.
#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "baton/journal.pb.h"
#include "baton/peer.pb.h"
#include "baton/record.pb.h"
#include "baton/vm.pb.h"

namespace baton::migration {

// Each concerns the one VM whose state machine returned it.
namespace action {

struct Launch {
  std::string backend;
};
struct Kill {};
// Delete its checkpoints.
struct Forget {};
struct ToVm {
  vm::Command command;
};
struct ToPeer {
  peer::Frame frame;
  bool twice = false;
};
// Let the attempt's chunks land; stop them landing.
struct Admit {};
struct Revoke {};
struct ToStore {
  cluster::Change change;
};
struct ToJournal {
  journal::Append append;
};

// The rest only tell what happened.
struct Began {
  AttemptNumber attempt;
  std::string migration;
  bool as_source = false;
  HostName peer;
};
struct Entered {
  v1::Phase phase = v1::PHASE_SETUP;
};
struct Requested {
  uint32_t device = 0;
  uint64_t request = 0;
};
struct Acknowledged {
  uint32_t device = 0;
  uint64_t request = 0;
  bool accepted = false;
};
struct Note {
  std::string_view event;
  std::string detail;
};
struct Over {
  v1::Tally tally;
};

}  // namespace action

using Action = std::variant<action::Launch, action::Kill, action::Forget, action::ToVm, action::ToPeer, action::Admit,
                            action::Revoke, action::ToStore, action::ToJournal, action::Began, action::Entered,
                            action::Requested, action::Acknowledged, action::Note, action::Over>;

// To be carried out in order.
class Actions {
 public:
  void add(Action action) { list_.push_back(std::move(action)); }
  void note(std::string_view event, std::string detail = {}) { add(action::Note{event, std::move(detail)}); }

  // These two return the message, to be filled in before the next action is added.
  vm::Command& to_vm(AttemptNumber attempt) {
    vm::Command& command = std::get<action::ToVm>(list_.emplace_back(action::ToVm{})).command;
    command.set_attempt(attempt.value);
    return command;
  }
  peer::Frame& to_peer(AttemptNumber attempt, bool twice = false) {
    peer::Frame& frame = std::get<action::ToPeer>(list_.emplace_back(action::ToPeer{.twice = twice})).frame;
    frame.set_attempt(attempt.value);
    return frame;
  }

  std::vector<Action> take() { return std::exchange(list_, {}); }

 private:
  std::vector<Action> list_;
};

}  // namespace baton::migration
