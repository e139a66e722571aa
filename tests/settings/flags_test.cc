// Configuration files, lists and addresses, as every program reads them.
#include "settings/flags.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/address.h"
#include "tests/support/scratch.h"

namespace baton::settings {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

struct Values {
  std::string site;
  uint32_t slots = 0;
  bool insecure = false;
  std::vector<std::string> peers;
  Duration deadline{};
};

Values parse(const std::string& file, const std::string& flags = "") {
  const testing::Scratch scratch;
  std::ofstream{scratch.path() / "a.toml"} << file;
  Values values;
  CLI::App app;
  app.add_option("--site", values.site);
  app.add_option("--vm-slots", values.slots);
  app.add_flag("--insecure", values.insecure);
  add_addresses(app, "--peers", values.peers, "");
  const auto set_deadline = [&](Duration deadline) { values.deadline = deadline; };
  add_duration(*app.add_subcommand("drain"), "--deadline", set_deadline, "");
  add_standard_flags(app);
  app.parse("--config " + (scratch.path() / "a.toml").string() + " " + flags);
  return values;
}

void expect_refusal(const std::string& file, const std::string& reason) {
  EXPECT_THAT([&] { parse(file); }, ThrowsMessage<CLI::ParseError>(HasSubstr(reason))) << file;
}

TEST(ConfigFile, IsReadAsToml) {
  const Values values = parse(
      "\xEF\xBB\xBFsite = \"hall #2\"  # upstairs\r\nvm-slots = 1_000\r\ninsecure = true\r\n"
      "peers = [\r\n  'a:1',  # first\r\n  \"[fd00::5]:2\",\r\n]");
  EXPECT_EQ(values.site, "hall #2");
  EXPECT_EQ(values.slots, 1000);
  EXPECT_TRUE(values.insecure);
  EXPECT_THAT(values.peers, ElementsAre("a:1", "[fd00::5]:2"));
  EXPECT_FALSE(parse("insecure = false\npeers = []").insecure);
}

TEST(ConfigFile, YieldsToTheCommandLineAndHasATableForEachCommand) {
  const Values values = parse("vm-slots = 1\n[drain]\ndeadline = '5 min'", "--vm-slots 010 drain");
  EXPECT_EQ(values.slots, 10);
  EXPECT_EQ(values.deadline, 5min);
}

TEST(ConfigFile, IsRefusedWithTheCause) {
  expect_refusal("\nvm_slots = 1", "line 2 of the --config file: 'vm_slots' is not a setting");
  expect_refusal("[host]\nsite = 'a'", "'host' is not a setting");
  expect_refusal("vm-slots = 010", "leading zeroes");
  expect_refusal("site = 'a'\nsite = 'b'", "line 2");
  expect_refusal("site = {a = 1}", "'site' takes text");
  expect_refusal("vm-slots = -1", "--vm-slots");
  expect_refusal("vm-slots = 4294967296", "--vm-slots");
  expect_refusal("peers = ['a:1', 'b']", "--peers: 'b' is not HOST:PORT");
}

TEST(Lists, MayHaveSpacesLinesAndComments) {
  EXPECT_THAT(parse("", "--peers 'a:1, b:2 c:3' --peers d:4").peers, ElementsAre("a:1", "b:2", "c:3", "d:4"));
  EXPECT_THAT(split_list("\xEF\xBB\xBF# rack 1\r\nx\r\n\r\ny  # spare, for now\r\nz"), ElementsAre("x", "y", "z"));
  expect_refusal("peers = ' '", "may not be empty");
}

TEST(Addresses, AreANameOrAnIpWithAPort) {
  for (const auto* good : {"host-0.example.org:7400", "10.0.0.1:1", "[fd00::5]:65535", "[fe80::1%eth0]:1"}) {
    EXPECT_EQ(problem_with_dialling(good), "");
  }
  for (const auto* bad : {"a", "a:", "fd00::5", "fd00::5:7400", "[fd00::5]", "[a]:1", "tcp://a:1", "a:74100", "a:-1",
                          "a:http", "10.0.0.300:1", "a b:1", "a:1/"}) {
    EXPECT_THAT(problem_with_listening_at(bad), HasSubstr(bad));
  }
  for (const auto* only_to_listen : {":7400", "127.0.0.1:0"}) {
    EXPECT_EQ(problem_with_listening_at(only_to_listen), "");
    EXPECT_NE(problem_with_dialling(only_to_listen), "");
  }
}

}  // namespace
}  // namespace baton::settings
