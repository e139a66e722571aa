// The standby streams of other controllers' hosts (host/streams.h). Each waits here until its host says Hello.
//
// A host learns of its controller's crash at once, but of a pause or a power cut only after seconds of silence. This
// controller knows sooner, and then calls the hosts over.
#pragma once

#include <deque>
#include <map>

#include "control/cluster/membership.h"

namespace baton::control {

class Standbys {
 public:
  Standbys(Context& context, const Membership& membership);

  // `sessions` is how many other streams of hosts there are. They come first for descriptors.
  bool has_room(size_t sessions) const;
  void make_room(size_t sessions);
  void on_standby(SessionId id, const cluster::Standby& standby, size_t sessions);
  // Its host has said Hello, or it has ended. Returns whether it was a standby stream.
  bool remove(SessionId id);
  void on_controllers_changed();
  size_t size() const { return streams_.size(); }

 private:
  void close(SessionId id);
  void call_some_over();

  Context& context_;
  const Membership& membership_;
  std::map<SessionId, cluster::Standby> streams_;
  std::map<std::string, SessionId> by_host_;
  // The colleagues that were alive when the controllers last changed.
  Names live_;
  std::deque<SessionId> to_call_;
  Alarm alarm_;
};

}  // namespace baton::control
