// Starts programs that outlive this one, and later finds exactly them and their descendants.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace baton::cli {

// A program leads a session of its own and works in a directory of its own, and its descendants inherit both.
// A session's number alone would not identify them, since it is reused once they are all gone.
struct Session {
  pid_t leader = 0;
  std::filesystem::path dir;

  bool contains(pid_t process) const;
  bool leader_runs() const { return contains(leader); }
};

// Its output is appended to the file `log` in `dir`. Throws Error.
Session start_session(std::vector<std::string> command, const std::filesystem::path& dir);

// The one whose leader was started with just that command, in that directory.
std::optional<Session> find_session(const std::vector<std::string>& command, const std::filesystem::path& dir);

// Ends every process of these sessions, politely at first, and returns how many there were.
size_t end_sessions(const std::vector<Session>& sessions);

}  // namespace baton::cli
