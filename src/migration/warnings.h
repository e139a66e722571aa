// Words of an agent's reports that controllers and the command line look for.
#pragma once

namespace baton::migration {

inline constexpr char kCannotMigrate[] = "the VM cannot migrate";
// A migration's `waiting_for` has these if waiting is unlikely to help. The advice comes last.
inline constexpr char kProbablyLivelocked[] = "it is probably livelocked";
inline constexpr char kWhatWouldHelp[] = ". What would help: ";

}  // namespace baton::migration
