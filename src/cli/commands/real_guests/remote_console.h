// A real guest's console, through the API.
#pragma once

#include "cli/commands/context.h"

namespace baton::cli {

// Shows what the guest has written so far, and then joins standard input and output to it, wherever it runs. Returns
// when the user leaves, or the guest is stopped or deleted.
void attach_to_console(Context& context, const std::string& vm);

}  // namespace baton::cli
