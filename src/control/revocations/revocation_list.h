// Keeps revocations through a restore or a rollback of the store.
//
// Controllers sign the list of all revocations with each position that they give a host. If the store later loses
// writes, the first host that shows the list has the missing ones made again, before it is welcomed and given a new
// one. The list also says which were lifted, so that the order in which hosts come back makes no difference.
#pragma once

#include "control/state/context.h"

namespace baton::control {

// "NAME@REVOKED_AT". The time tells it from an earlier revocation of that name, which was lifted.
std::string revocation_line(const v1::Revocation& revocation);
// A line for each, and one with "-" before it for each of the latest that were lifted.
std::string revocation_list(const Fleet& fleet);
// The names in those that were ever lifted.
Names once_revoked(const Fleet& fleet);

// It was made again from a host's list, and no operator has asked for it since.
inline bool came_from_a_host(const Revocation& revocation) {
  return revocation.record.revoked_by().empty();
}

class LostRevocations {
 public:
  explicit LostRevocations(Context& context) : context_(context) {}

  // For a position that this generation of the store has not passed through. Returns true if it has begun to write:
  // the host must then keep that position, and call again.
  bool restore_from(const cluster::StorePosition& seen, const std::string& host);
  // The same for the list that this controller has kept. Call it until it returns false.
  bool restore_kept(const std::string& list) {
    return restore_from(list, "a controller", [] { return true; });
  }
  // The names that restoring the list would revoke.
  Names names_lost_from(const std::string& list) const;

 private:
  bool restore_from(const std::string& list, const std::string& keeper, const std::function<bool()>& is_believed);
  // `lifted`: the lines that the same list has as lifted.
  bool is_lost(const std::string& line, const Names& lifted) const;
  bool is_lost_lift(const std::string& line) const;
  void restore(const std::string& line, const std::string& keeper);
  void restore_lift(const std::string& line);

  Context& context_;
  // Lines that are being written.
  Names writing_;
};

}  // namespace baton::control
