// A store that has gone back gives out an epoch again, so only the first tokens tell two such processes apart.
#include "storage/holders.h"

#include "base/check.h"

namespace baton::storage {

using claims::Holder;

Holder holder_of(const vm::Standing& process) {
  Holder holder;
  holder.set_vm_id(process.identity().vm_id());
  holder.set_lineage(process.identity().lineage());
  holder.set_first_token(process.identity().first_token());
  holder.set_epoch(process.epoch());
  holder.set_arrived_by(process.arrived_by());
  return holder;
}

bool is_same_process(const Holder& one, const Holder& other) {
  // Claims that were written before 0.3.0 have none.
  const bool have_first_tokens = one.first_token() != 0 && other.first_token() != 0;
  if (have_first_tokens && one.first_token() != other.first_token()) return false;
  return is_same_lineage(one, other) && one.epoch() == other.epoch() && one.arrived_by() == other.arrived_by();
}

bool is_same_lineage(const Holder& one, const Holder& other) {
  return one.vm_id() == other.vm_id() && one.lineage() == other.lineage();
}

bool is_same_or_earlier(const Holder& holder, const Holder& process) {
  return is_same_process(holder, process) || (is_same_lineage(holder, process) && holder.epoch() < process.epoch());
}

void check_own_claim(const claims::Claim& claim, const std::string& host) {
  BATON_CHECK(claim.holders_size() == 1 || claim.holders_size() == 2);
  // A reader takes the first for the source, and one with no token for a process that needs no proof of its end.
  const Holder& own = claim.holders(0);
  BATON_CHECK(own.host() == host && own.token() != 0);
  // Without it, no later run of the host could prove that the process has ended.
  BATON_CHECK(own.registration() != 0);
  BATON_CHECK(!claim.sealed() || claim.holders_size() == 2);
}

}  // namespace baton::storage
