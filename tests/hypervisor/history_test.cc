// A history whose shared file takes no more holds nobody up, and loses nothing.
#include "base/history.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>

namespace baton {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

// The shared file is a full pipe, so a write to it waits as one does for a stalled writer's lock.
class StalledHistory : public testing::Test {
 protected:
  void SetUp() override {
    std::string name = fs::temp_directory_path() / "baton-history-XXXXXX";
    ASSERT_NE(::mkdtemp(name.data()), nullptr);
    folder = name;
    path = folder / "history";
    ASSERT_EQ(::mkfifo(path.c_str(), 0600), 0);
    pipe = Descriptor{::open(path.c_str(), O_RDWR | O_NONBLOCK)};
    while (::write(pipe.get(), " ", 1) == 1) {
    }
  }
  void TearDown() override { fs::remove_all(folder); }

  std::string read_pipe() const {
    std::string text;
    for (char letter = 0; ::read(pipe.get(), &letter, 1) == 1;) text += letter;
    return text;
  }
  std::string late_events() const {
    std::string text;
    for (const auto& entry : fs::directory_iterator(path.string() + ".late")) {
      std::ifstream file(entry.path());
      text.append(std::istreambuf_iterator<char>(file), {});
    }
    return text;
  }

  fs::path folder;
  fs::path path;
  Descriptor pipe;
};

TEST_F(StalledHistory, GetsItsEventsInOrderOnceItTakesMore) {
  std::string written;
  {
    const History history(path);
    history.record(Time{1s}, "stop", {});
    history.record(Time{2s}, "run", {});
    EXPECT_THAT(late_events(), AllOf(HasSubstr("stop"), HasSubstr("run")));
    written = read_pipe();
    history.flush();
    written += read_pipe();
  }
  EXPECT_THAT(written, testing::EndsWith(" {\"t\":1.0,\"ev\":\"stop\"}\n{\"t\":2.0,\"ev\":\"run\"}\n"));
  EXPECT_EQ(late_events(), "");
}

TEST_F(StalledHistory, WritesHeldEventsAheadOfTheNext) {
  const History history(path);
  read_pipe();
  history.record_with_next(Time{1s}, "request", {});
  history.record_with_next(Time{2s}, "ack", {});
  EXPECT_EQ(read_pipe(), "");
  history.record(Time{3s}, "attempt", {});
  history.flush();
  EXPECT_THAT(read_pipe(), testing::MatchesRegex(".*request.*ack.*attempt.*"));
}

TEST_F(StalledHistory, ACallerThatMayWaitDoesNotOvertakeLateEvents) {
  const History history(path);
  history.record(Time{1s}, "stop", {});
  history.allow_waiting(true);
  history.record(Time{2s}, "input", {});
  EXPECT_THAT(late_events(), AllOf(HasSubstr("stop"), HasSubstr("input")));
  std::string written = read_pipe();
  history.flush();
  history.record(Time{3s}, "declare", {});
  EXPECT_THAT(written + read_pipe(), testing::MatchesRegex(".*stop.*input.*declare.*"));
}

TEST_F(StalledHistory, KeepsTheEventsOfAProcessThatIsKilled) {
  const pid_t child = ::fork();
  if (child == 0) {
    const History history(path);
    history.record(Time{1s}, "stop", {});
    history.record(Time{2s}, "gave_up", {});
    std::raise(SIGKILL);
  }
  ASSERT_EQ(::waitpid(child, nullptr, 0), child);
  EXPECT_THAT(read_pipe(), Not(HasSubstr("stop")));
  EXPECT_THAT(late_events(), AllOf(HasSubstr("stop"), HasSubstr("gave_up")));

  History(path).record(Time{3s}, "attempt_over", {});
  EXPECT_THAT(read_pipe(), AllOf(HasSubstr("attempt_over"), HasSubstr("stop"), HasSubstr("gave_up")));
  EXPECT_EQ(late_events(), "");
}

}  // namespace
}  // namespace baton
