// baton-host's command line.
#include "host/daemon/flags.h"

#include <gmock/gmock.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "base/cpu/cores.h"
#include "tests/support/scratch.h"

namespace baton::host {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

Settings parse(const std::string& more, const std::string& storage = "--storage-dir s ") {
  CLI::App app;
  Flags flags{app};
  app.parse("--name a --rack r --listen 10.0.0.1:7000 --controllers x:1,y:2 --data-dir d --run-dir r --slots 4 " +
            storage + more);
  return flags.settings();
}

void expect_refusal(const std::string& more, const std::string& reason) {
  EXPECT_THAT([&] { parse(more); }, ThrowsMessage<std::runtime_error>(HasSubstr(reason)));
}

TEST(HostFlags, DescribeTheHost) {
  const Settings settings = parse("--insecure --models a1,b2 --label pool=x=y --protocol legacy");
  EXPECT_EQ(settings.agent.spec.peer_address(), "10.0.0.1:7000");
  EXPECT_THAT(settings.agent.spec.device_models(), ElementsAre("a1", "b2"));
  EXPECT_EQ(settings.agent.spec.labels().at("pool"), "x=y");
  EXPECT_THAT(settings.agent.controllers, ElementsAre("x:1", "y:2"));
  EXPECT_THAT(settings.peers.versions, ElementsAre(1));
}

TEST(HostFlags, NameVfioDevicesByModel) {
  const std::string qemu = "--insecure --qemu auto ";
  const auto models = parse(qemu + "--vfio-tag gpu=v2 --vfio gpu=3B:00.0,gpu=0000:5e:00.0 --mdev v=0000:af:00.0/t-1/4")
                          .real_guests.vfio.settings.models();
  EXPECT_THAT(models.at("gpu").addresses, ElementsAre("0000:3b:00.0", "0000:5e:00.0"));
  EXPECT_EQ(models.at("gpu").tag, "v2");
  EXPECT_EQ(models.at("v").mediated.at(0).count, 4);
  expect_refusal("--insecure --vfio gpu=3b:00.0", "requires --qemu");
  for (const char* item : {"gpu", "3b:00.0", "=3b:00.0", "gpu=3b:00", "gpu=../3b:00.0", "gpu=3b:00.0,5e:00.0"})
    expect_refusal(qemu + "--vfio " + item, "is not a model and a PCI address");
  for (const char* item : {"v=card/type", "v=../type/1", "v=card//1", "v=card/type/-1", "v=card/type/1/2"})
    expect_refusal(qemu + "--mdev " + item, "is not a model, a parent, a type and a count");
  expect_refusal(qemu + "--mdev v=card/type/0", "a count from 1 to 256");
  expect_refusal(qemu + "--mdev v=card/type/1,w=card/type/2", "that model v has");
  expect_refusal(qemu + "--vfio a=3b:00.0,b=0000:3B:00.0", "that model a has");
  expect_refusal(qemu + "--vfio a=3b:00.0 --vfio-tag b=v1", "a model that has no devices");
  expect_refusal(qemu + "--vfio a=3b:00.0 --vfio-tag a=v1,a=v2", "a second tag");
}

TEST(HostFlags, ReadListsAsPeopleWriteThem) {
  using ::testing::Pair;
  using ::testing::UnorderedElementsAre;
  for (const std::string list : {"a1=8,b2=4", "a1=8 b2=4", "a1 = 8, b2 = 4,", "# ours\r\na1=8\r\nb2=4\r\n"}) {
    const std::string quoted = "'" + list + "'";
    EXPECT_THAT(parse("--insecure --models " + quoted).agent.spec.device_counts(),
                UnorderedElementsAre(Pair("a1", 8), Pair("b2", 4)));
    EXPECT_THAT(parse("--insecure --label " + quoted).agent.spec.labels(),
                UnorderedElementsAre(Pair("a1", "8"), Pair("b2", "4")));
  }
  EXPECT_THAT(parse("--insecure --models 'a1 b2'").agent.spec.device_models(), ElementsAre("a1", "b2"));
  EXPECT_THAT(parse("--insecure --congestion-control 'reno cubic'").peers.congestion_control,
              ElementsAre("reno", "cubic"));
  EXPECT_EQ(parse("--insecure --label 'room=hall #2, east'").agent.spec.labels().at("room"), "hall #2, east");
  expect_refusal("--insecure --label pool=a --label pool=b", "one value for 'pool'");
}

TEST(HostFlags, LeaveTheQuotesAroundALabelOut) {
  using ::testing::Pair;
  using ::testing::UnorderedElementsAre;
  for (const std::string list : {R"(pool="batch",room="hall 2")", "pool = 'batch'\r\nroom = 'hall 2'\r\n",
                                 R"("pool"="batch" "room" = hall 2)", R"("pool=batch","room=hall 2")"}) {
    EXPECT_THAT(parse("--insecure --label `" + list + "`").agent.spec.labels(),
                UnorderedElementsAre(Pair("pool", "batch"), Pair("room", "hall 2")))
        << list;
  }
  EXPECT_THAT(parse(R"(--insecure --label `note="a=1, b=2" empty="" owner=o'brien rail=19"`)").agent.spec.labels(),
              UnorderedElementsAre(Pair("note", "a=1, b=2"), Pair("empty", ""), Pair("owner", "o'brien"),
                                   Pair("rail", "19\"")));
  expect_refusal(R"(--insecure --label `pool="batch`)", "a quote that is not closed");
  expect_refusal("--insecure --label pool=\u201cbatch\u201d", "curly quotes");
  expect_refusal(R"(--insecure --label `"a=1,b=2"`)", "one label or several");
  expect_refusal(R"(--insecure --label `pool="bat"ch`)", "is not KEY=VALUE");
}

TEST(HostFlags, TakeUnitsAndAConfigurationFile) {
  const testing::Scratch scratch;
  std::ofstream{scratch.path() / "host.toml"}
      << "insecure = true\nlargest-chunk = \"64KiB\"\nmodels = [\"a1\", \"b2\"]\n";
  const Settings settings = parse("--silence 1500ms --config " + (scratch.path() / "host.toml").string());
  EXPECT_EQ(settings.agent.tuning.largest_chunk, 64_KiB);
  EXPECT_EQ(settings.agent.tuning.silence, 1500ms);
  EXPECT_THAT(settings.agent.spec.device_models(), ElementsAre("a1", "b2"));
}

TEST(HostFlags, KeepMigrationsToSomeCores) {
  const Settings settings = parse("--insecure --migration-cores 8,0-2,4-4");
  EXPECT_EQ(format_cores(settings.migration_cores.value()), "0-2,4,8");
  EXPECT_EQ(settings.peers.compressors, 5);
  for (const char* list : {"x", "3-1", "1,", "1,,2", "0-", "1.5", "0--1", "99999", "0-99999999999"})
    expect_refusal(std::string("--insecure --migration-cores ") + list, "not a list of processors");
  EXPECT_THAT([] { keep_migrations_to(parse_cores("0-1023")); },
              ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("may use only processors")));
}

TEST(HostFlags, DescribeTheNetwork) {
  const Settings settings = parse("--insecure --link-rate 25Gbit/s --dscp-control 48 --dscp-pause 46 --dscp-bulk 8");
  EXPECT_EQ(settings.agent.spec.link_bytes_per_s(), 3'125'000'000u);
  EXPECT_THAT(settings.peers.dscp, ::testing::FieldsAre(48, 46, 8));
  expect_refusal("--insecure --link-rate 25", "25Gbit/s");
  expect_refusal("--insecure --link-rate 1kbit/s", "such as 25Gbit/s");
  expect_refusal("--insecure --dscp-bulk 64", "--dscp-bulk");
  EXPECT_EQ(parse("--insecure --interface lo").peers.interface, "lo");
  expect_refusal("--insecure --interface nonesuch", "'nonesuch' is not a network interface");
}

TEST(HostFlags, SayWhatToSetIfThereIsNoStorage) {
  EXPECT_THAT([] { parse("--insecure", ""); }, ThrowsMessage<std::runtime_error>(HasSubstr("set --storage-dir")));
}

TEST(HostFlags, SayWhatIsWrong) {
  expect_refusal("", "--certs");
  expect_refusal("--insecure --label pool", "KEY=VALUE");
  expect_refusal("--insecure --advertise 0.0.0.0:7000", "no other host can dial");
  expect_refusal("--insecure --largest-chunk 64MiB", "--largest-chunk must lie between");
}

}  // namespace
}  // namespace baton::host
