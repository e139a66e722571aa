// Keeps revocations through a restore or a rollback of the store.
//
// Controllers sign the list of all revocations with each position that they give a host. If the store later loses
// writes, the first host that shows the list has the missing ones made again, before it is welcomed and given a new
// one.
#pragma once

#include "control/context.h"

namespace baton::control {

// "NAME@REVOKED_AT". The time tells it from an earlier revocation of that name, which was lifted.
std::string revocation_line(const v1::Revocation& revocation);
// A line for each.
std::string revocation_list(const Fleet& fleet);

class LostRevocations {
 public:
  explicit LostRevocations(Context& context) : context_(context) {}

  // For a position that this generation of the store has not passed through. Returns true if it has begun to write:
  // the host must then keep that position, and call again.
  bool restore_from(const cluster::StorePosition& seen, const std::string& host);

 private:
  void restore(const std::string& line, const std::string& host);

  Context& context_;
  // Lines that are being written, and those that the store has said were lifted.
  Names writing_;
  Names lifted_;
};

}  // namespace baton::control
