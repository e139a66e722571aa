// The tokens that controllers have refused while this command ran, as they do after a restore. Such a token stays in
// its file until the user has been told, since a command may carry on after a read that failed.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "cli/token_file.h"

namespace baton::cli {

// What a call should quote, so that a restore shows. Unlike Content::token(), it may lack what some commands did.
std::optional<std::string> token_to_quote(const TokenFile::Content& content);

// Whether the token in `content` has been noted as lost. It is then not to be quoted, or replaced.
bool has_lost_token(const TokenFile::Content& content);

// A controller has refused the token in `content`, with that message.
void note_lost_token(const TokenFile& file, const TokenFile::Content& content, const std::string& message);

// The command ends with that error. If it tells of a lost token, the token's file starts afresh.
void forget_lost_token_told_in(std::string_view error);

}  // namespace baton::cli
