// Words of an agent's warning about a VM that controllers look for.
#pragma once

namespace baton::migration {

inline constexpr char kCannotMigrate[] = "the VM cannot migrate";

}  // namespace baton::migration
