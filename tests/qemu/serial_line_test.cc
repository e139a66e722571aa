// What a guest's console keeps, and that a repeated request types nothing twice, on one host or across a move.
#include "qemu/console/serial_line.h"

#include <gmock/gmock.h>

#include "hypervisor/console.h"

namespace baton::qemu {
namespace {

using hypervisor::kLongestConsoleWait;
using hypervisor::kMostConsoleBytes;
using ::testing::IsEmpty;

constexpr uint64_t kStream = 7;

class SerialLineTest : public ::testing::Test {
 protected:
  void ask_to_read(uint64_t offset, uint64_t stream = kStream) {
    vm::ConsoleCall call;
    call.mutable_request()->set_stream(stream);
    call.mutable_request()->set_output_offset(offset);
    line.on_call({}, call, /*takes_input=*/true);
  }
  v1::UseConsoleResponse answer(Time now = {}) { return line.take_answers(now).at(0).response(); }
  uint32_t type(const std::string& text, uint64_t offset, const std::string& session = "a", bool runs = true,
                uint64_t stream = kStream) {
    vm::ConsoleCall call;
    call.mutable_request()->set_session(session);
    call.mutable_request()->set_stream(stream);
    call.mutable_request()->set_input(text);
    call.mutable_request()->set_input_offset(offset);
    line.on_call({}, call, runs);
    return answer().input_taken();
  }
  void move() {
    SerialLine next(kStream + 1);
    next.restore(line.save());
    line = std::move(next);
  }

  SerialLine line{kStream};
};

TEST_F(SerialLineTest, AReadWaitsForOutputButNotForLong) {
  ask_to_read(0);
  EXPECT_THAT(line.take_answers({}), IsEmpty());
  line.on_output("login:");
  EXPECT_EQ(answer().output(), "login:");
  ask_to_read(6);
  EXPECT_EQ(line.next_wake(), Time{} + kLongestConsoleWait);
  EXPECT_EQ(answer(line.next_wake()).output_offset(), 6);
}

TEST_F(SerialLineTest, AReaderThatIsAheadOfAnOldHostIsNotTakenBack) {
  line.on_output("abc");
  ask_to_read(10);
  const v1::UseConsoleResponse nothing = answer(line.next_wake());
  EXPECT_EQ(nothing.output_offset(), 10);
  EXPECT_EQ(nothing.output(), "");
}

TEST_F(SerialLineTest, AMoveKeepsTheLatestOutputAndItsNumbers) {
  for (char letter = 'a'; letter <= 'z'; ++letter) line.on_output(std::string(SerialLine::kKeptOutput / 4, letter));
  EXPECT_LT(line.save().ByteSizeLong(), SerialLine::kKeptOutput + 100);
  move();
  for (const uint64_t stream : {uint64_t{0}, kStream}) {
    ask_to_read(0, stream);
    const v1::UseConsoleResponse oldest = answer();
    EXPECT_EQ(oldest.stream(), kStream);
    EXPECT_EQ(oldest.output_offset(), 22 * SerialLine::kKeptOutput / 4);
    EXPECT_EQ(oldest.output(), std::string(kMostConsoleBytes, 'w'));
  }
}

TEST_F(SerialLineTest, ARepeatedRequestTypesOnlyWhatIsNewEvenOnTheNextHost) {
  EXPECT_EQ(type("rm", 0), 2);
  EXPECT_EQ(type("ls", 0, "b"), 2);
  move();
  EXPECT_EQ(type("rm x", 0), 4);
  EXPECT_EQ(type("rm", 0), 2);
  EXPECT_EQ(line.input(), "rmls x");
}

TEST_F(SerialLineTest, AStoppedGuestTakesNothingNewAndNorDoesOneThatWasStartedAgain) {
  type("a", 0);
  EXPECT_EQ(type("ab", 0, "a", /*runs=*/false), 1);
  EXPECT_EQ(type("b", 1, "a", /*runs=*/true, kStream + 1), 0);
  EXPECT_EQ(line.input(), "a");
}

TEST_F(SerialLineTest, AGuestThatDoesNotReadHasTypistsWait) {
  EXPECT_EQ(type(std::string(kMostConsoleBytes - 1, 'x'), 0), kMostConsoleBytes - 1);
  EXPECT_EQ(type("abc", 0, "b"), 1);
  line.input().clear();
  EXPECT_EQ(type("bc", 1, "b"), 2);
  EXPECT_EQ(line.input(), "bc");
}

}  // namespace
}  // namespace baton::qemu
