// Says in plain words why a migration has not switched over yet, or how it ended, and what would help.
#pragma once

#include <string>
#include <vector>

#include "baton/v1/api.pb.h"

namespace baton::cli {

struct Explanation {
  std::string summary;
  std::vector<std::string> reasons;
  std::vector<std::string> advice;

  std::string text() const;
  std::string json() const;
};

Explanation explain(const v1::Migration& migration);

}  // namespace baton::cli
