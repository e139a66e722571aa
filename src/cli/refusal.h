// An Error that is a controller's final answer to a call. After any other, such as one of the token file, a change may
// have been made.
#pragma once

#include "cli/error.h"

namespace baton::cli {

class Refusal : public Error {
 public:
  using Error::Error;
};

}  // namespace baton::cli
