// jemalloc can be told to ask for huge pages only as it starts. So it always asks, and the kernel is told when to
// agree.
#include "control/server/huge_pages.h"

#include <sys/prctl.h>

#include <fstream>
#include <string>
#include <utility>

// jemalloc's settings.
const char* malloc_conf = "thp:always";

namespace baton::control {

void HugePages::set_wanted(bool wanted) {
  if (std::exchange(wanted_, wanted) == wanted) return;
  std::string setting;
  std::getline(std::ifstream{"/sys/kernel/mm/transparent_hugepage/enabled"}, setting);
  if (setting.find("[madvise]") != std::string::npos) ::prctl(PR_SET_THP_DISABLE, wanted ? 0UL : 1UL, 0UL, 0UL, 0UL);
}

}  // namespace baton::control
