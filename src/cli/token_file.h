// Carries the API's read token from one command to the next, so that a recent read sees what earlier commands did.
//
// Tokens cannot be compared. So where it is unknown which is the newer, as when commands overlap, the file holds none
// for a while. The next read is then strict, and brings a token that covers them all.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace baton::cli {

// A failure is thrown as an Error. Several threads and processes may use one file.
class TokenFile {
 public:
  struct Content {
    std::string text;
    std::optional<std::string> token() const;
  };

  explicit TokenFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Call it before each call to the API. It makes the file if need be, and refuses one that holds something else.
  Content read() const;
  // The call was answered. A controller of 0.3.0 gives no token.
  void update(const Content& before, const std::optional<std::string>& token) const;

 private:
  std::filesystem::path path_;
};

}  // namespace baton::cli
