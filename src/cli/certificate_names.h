// Reads the names for `baton certs`. Nothing can check them against the cluster, and each word that is taken for one
// becomes a key that the cluster trusts. So what looks like a table or a hosts file is refused.
#pragma once

#include <string>
#include <vector>

namespace baton::cli {

// Each list is one line of names, or has one name a line. Throws an Error that says which line is wrong.
std::vector<std::string> certificate_names(const std::vector<std::string>& lists);

}  // namespace baton::cli
