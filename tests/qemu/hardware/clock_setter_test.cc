// The test plays the guest's agent, and says what time it is.
#include "qemu/hardware/clock_setter.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <sstream>

namespace baton::qemu {
namespace {

using nlohmann::json;

class ClockSetterTest : public ::testing::Test {
 protected:
  static int64_t ns(ClockSetter::WallTime time) { return std::chrono::nanoseconds(time.time_since_epoch()).count(); }

  std::vector<json> requests() const {
    std::string bytes(4096, '\0');
    bytes.resize(std::max<ssize_t>(::recv(setter.far_end(), bytes.data(), bytes.size(), MSG_DONTWAIT), 0));
    std::erase(bytes, '\xff');
    std::vector<json> all;
    std::istringstream lines(bytes);
    for (std::string line; std::getline(lines, line);) all.push_back(json::parse(line));
    return all;
  }
  void say(const std::string& line) {
    ASSERT_GT(::send(setter.far_end(), (line + "\n").data(), line.size() + 1, 0), 0);
    for (size_t piece = 0; piece <= line.size() / 1000; ++piece) setter.on_readable(now);
  }
  // Returns what it is asked next.
  std::vector<json> answer(const json& question, const json& time) {
    now += 1ms;
    say(json{{"return", time}, {"id", question.at("id")}}.dump());
    return requests();
  }
  json resume() {
    setter.on_running(now += 1s);
    return requests().at(0);
  }

  ClockSetter::WallTime now{1'800'000'000s};
  ClockSetter setter{VmName{"db"}, /*has_run=*/true};
};

TEST_F(ClockSetterTest, SetsAClockThatIsBehindAndThenChecksIt) {
  const json question = resume();
  const std::vector<json> next = answer(question, ns(now - 3s));
  ASSERT_EQ(next.size(), 2);
  EXPECT_EQ(next[0], (json{{"execute", "guest-set-time"}, {"arguments", {{"time", ns(now)}}}}));
  EXPECT_TRUE(answer(next[1], ns(now)).empty());
}

TEST_F(ClockSetterTest, LeavesAClockThatIsALittleBehindOrAnyAmountAhead) {
  for (const Duration offset : {Duration{-900ms}, Duration{1h}}) {
    const json question = resume();
    EXPECT_TRUE(answer(question, ns(now + offset)).empty());
  }
}

TEST_F(ClockSetterTest, DoesNotTakeALateAnswerForALag) {
  const json question = resume();
  const int64_t read = ns(now);
  now += 1min;
  const std::vector<json> next = answer(question, read);
  ASSERT_EQ(next.size(), 1);
  EXPECT_EQ(next[0].at("execute"), "guest-get-time");
}

TEST_F(ClockSetterTest, IgnoresAnAnswerFromBeforeThePause) {
  const json earlier = resume();
  resume();
  EXPECT_TRUE(answer(earlier, ns(now - 5s)).empty());
}

TEST_F(ClockSetterTest, GivesUpOnAClockThatStaysBehind) {
  int settings = 0;
  for (std::vector<json> next{resume()}; !next.empty() && next.back().contains("id"); ++settings) {
    ASSERT_LT(settings, 10);
    next = answer(next.back(), 0);
  }
}

TEST_F(ClockSetterTest, OutlastsNonsense) {
  const json question = resume();
  for (const std::string& line : {std::string(5000, '['), std::string("7"), std::string("{\"id\": []}"), std::string()})
    say(line);
  EXPECT_EQ(answer(question, INT64_MIN).size(), 2);
  EXPECT_TRUE(answer(resume(), "noon").empty());
}

TEST(ClockSetter, AsksNothingOfAGuestThatBoots) {
  ClockSetter setter{VmName{"db"}, /*has_run=*/false};
  setter.on_running({});
  char byte = 0;
  EXPECT_LT(::recv(setter.far_end(), &byte, 1, MSG_DONTWAIT), 0);
}

}  // namespace
}  // namespace baton::qemu
