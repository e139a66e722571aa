// How the API's resources look to people.
#pragma once

#include <span>
#include <string>

#include "baton/v1/api.pb.h"

namespace baton::cli {

// "cleaning_up", "pause_budget": the API's names, in lower case.
std::string word(v1::Host::State state);
std::string word(v1::Vm::State state);
std::string word(v1::Migration::State state);
std::string word(v1::Drain::State state);
std::string word(v1::Reason reason);
std::string word(v1::Phase phase);
std::string word(v1::Protocol protocol);

// A time of the API, in UTC. Empty for 0.
std::string moment(uint64_t ms);
// "1 VM", "3 VMs".
std::string counted(uint64_t count, std::string_view noun);

// "4.9 s in all, of which 4.87 s to throttling". Empty if it has lost nothing beside the pause of its switchover.
std::string guest_loss_of(const v1::Migration& migration);

bool is_over(const v1::Migration& migration);
bool is_over(const v1::Drain& drain);

std::string table(std::span<const v1::Host> hosts);
std::string table(std::span<const v1::Rack> racks);
std::string table(std::span<const v1::Vm> vms);
std::string table(std::span<const v1::Migration> migrations);
std::string table(std::span<const v1::Drain> drains);
std::string table(std::span<const v1::AuditEntry> entries);
std::string table(std::span<const v1::Revocation> revocations);
// A narrower table, for migrations that are under way.
std::string activity(std::span<const v1::Migration> migrations);

std::string details(const v1::Host& host);
std::string details(const v1::Vm& vm);
std::string details(const v1::Migration& migration);
std::string details(const v1::Drain& drain);

// One line each.
std::string progress(const v1::Migration& migration);
std::string progress(const v1::Drain& drain);

// What became of a drain that is over, or would become of a dry run.
std::string outcome(const v1::Drain& drain);
// Which cordons were lifted, and which remain.
std::string outcome(const v1::UncordonHostsResponse& response);

}  // namespace baton::cli
