// Which process a claim names. An agent and a guest's own process both decide that by these functions.
#pragma once

#include "baton/claims.pb.h"
#include "baton/vm.pb.h"

namespace baton::storage {

// With the fields that the process itself remembers.
claims::Holder holder_of(const vm::Standing& process);

// Only those fields are compared, since its host may have been renamed, and each agent draws a token of its own.
bool is_same_process(const claims::Holder& one, const claims::Holder& other);
// Their epochs can be compared.
bool is_same_lineage(const claims::Holder& one, const claims::Holder& other);
// The holder is that process, or one that it descends from. An agent that writes no claims leaves such a one standing.
bool is_same_or_earlier(const claims::Holder& holder, const claims::Holder& process);

// Only for a claim that this host is about to write, and only of the fields that the host itself has filled in.
void check_own_claim(const claims::Claim& claim, const std::string& host);

}  // namespace baton::storage
