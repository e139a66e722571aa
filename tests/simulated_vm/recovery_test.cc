// What a guest confirmed survives the loss of its memory.
#include <sys/resource.h>

#include <fstream>

#include "hypervisor/disk/checkpoint_files.h"
#include "tests/simulated_vm/two_hosts.h"

namespace baton::sim::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;
using vm::Event;

class Recovery : public TwoHosts {
 protected:
  // Writes it in slices, with the guest running in between. Returns any error.
  std::string checkpoint() {
    for (;;) {
      source.send(0, "checkpoint { bytes: 1000000 }");
      world.run_for(5ms);
      if (const auto done = source.take(Event::kCheckpointed)) return done->checkpointed();
    }
  }

  void boot_and_checkpoint() {
    source.start(spec);
    ASSERT_EQ(source.ask_guest("write 1 11"), "ok");
    ASSERT_EQ(checkpoint(), "");
    ASSERT_EQ(source.ask_guest("write 2 22"), "ok");
  }

  // Returns where it came from.
  std::string recover(TestHost& host) {
    host.crash();
    std::string from = host.start(spec, /*first_boot=*/false).from();
    const nlohmann::json run = events("run").back();
    EXPECT_EQ(run["digest"], expected_digest(world.history, spec, run["step"], run["sequence"]));
    EXPECT_TRUE(host.matches_reference(spec));
    return from;
  }

  const std::filesystem::path file = hypervisor::CheckpointFiles(source.options().data_dir, kVm).whole;
};

TEST_F(Recovery, ReplaysEveryConfirmedWriteFromAJournalThatStaysShort) {
  source.start(spec);
  for (int slot = 0; slot < 200; ++slot) ASSERT_EQ(source.ask_guest("write " + std::to_string(slot) + " 9"), "ok");
  EXPECT_LE(std::filesystem::file_size(world.journal_file(1)), 200 * 64);
  EXPECT_EQ(recover(source), "replay");
  EXPECT_GE(events("run").back()["step"], events("input").back()["step"]);
  for (const char* slot : {"0", "63", "199"}) EXPECT_EQ(source.ask_guest(std::string("read ") + slot), "ok 9");
}

TEST_F(Recovery, NothingIsConfirmedOrReadWhileTheStorageIsDown) {
  source.start(spec);
  world.set_storage_up(false);
  const Descriptor writer = source.tell_guest("write 1 11");
  await_events("input", 1);
  const Descriptor reader = source.tell_guest("read 1");
  world.run_for(100ms);
  EXPECT_FALSE(TestHost::try_answer(writer));
  EXPECT_FALSE(TestHost::try_answer(reader));

  world.set_storage_up(true);
  EXPECT_EQ(source.await_answer(writer), "ok");
  EXPECT_EQ(source.await_answer(reader), "ok 11");
}

TEST_F(Recovery, InputsThatAreNotInTheJournalMoveWithTheVm) {
  add_regrowth(spec, 50_KiB);
  add_shrink(spec, 100_KiB, kBulk);
  world.set_storage_up(false);
  Mover mover = begin();
  const Descriptor writer = source.tell_guest("write 1 11");
  await_events("input", 7);
  mover.complete();

  world.set_storage_up(true);
  EXPECT_EQ(destination.ask_guest("read 1"), "ok 11");
  EXPECT_EQ(recover(destination), "replay");
  EXPECT_EQ(destination.ask_guest("read 1"), "ok 11");
}

TEST_F(Recovery, RefusesToStartFromADamagedJournal) {
  source.start(spec);
  ASSERT_EQ(source.ask_guest("write 1 11"), "ok");
  source.crash();
  std::fstream(world.journal_file(1), std::ios::in | std::ios::out).seekp(100) << 'x';
  EXPECT_THAT([this] { source.start(spec, /*first_boot=*/false); },
              ::testing::ThrowsMessage<std::runtime_error>(HasSubstr("journal is damaged")));
}

TEST_F(Recovery, UsesACheckpointThatWasCopiedWhileDevicesRegrewAndShrank) {
  add_regrowth(spec, 70_KiB).set_times(0);
  device_behaviour(spec).mutable_regrow(0)->set_every_ms(3);
  add_shrink(spec, 100_KiB, kBulk).set_first_ms(15);
  add_shrink(spec, 150_KiB, kInitial).set_first_ms(20);
  begin();
  ASSERT_EQ(checkpoint(), "");
  ASSERT_EQ(source.ask_guest("write 2 22"), "ok");
  EXPECT_EQ(recover(source), "checkpoint");
  EXPECT_EQ(source.ask_guest("read 2"), "ok 22");

  destination.crash();
  Mover again(world, source, destination, spec, 2);
  again.pause();
  const vm::Stopped stopped = again.stop_copy();
  EXPECT_EQ(again.finish(stopped).digest(), stopped.seal().digest());
}

TEST_F(Recovery, IgnoresATornCheckpoint) {
  boot_and_checkpoint();
  std::fstream(file, std::ios::in | std::ios::out).seekp(1'000'000) << std::string(512, '\0');
  EXPECT_EQ(recover(source), "replay");
}

TEST_F(Recovery, IgnoresACheckpointThatWasCutShort) {
  boot_and_checkpoint();
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 1);
  EXPECT_EQ(recover(source), "replay");
}

TEST_F(Recovery, IgnoresACheckpointThatIsAheadOfTheJournal) {
  source.start(spec);
  ASSERT_EQ(source.ask_guest("write 1 11"), "ok");
  world.set_storage_up(false);
  const Descriptor writer = source.tell_guest("write 1 12");
  await_events("input", 2);
  ASSERT_EQ(checkpoint(), "");
  source.crash();
  world.set_storage_up(true);
  EXPECT_EQ(recover(source), "replay");

  // The journal now grows past the checkpoint's position, along another path.
  world.run_for(200ms);
  for (int writes = 0; writes < 3; ++writes) ASSERT_EQ(source.ask_guest("write 2 22"), "ok");
  EXPECT_EQ(recover(source), "replay");
  EXPECT_EQ(source.ask_guest("read 1"), "ok 11");
}

TEST_F(Recovery, ADiskThatRefusesACheckpointDoesNotHarmTheVm) {
  source.start(spec);
  const rlimit small_files{1'000'000, 1'000'000};
  ASSERT_EQ(::prlimit(source.pid(), RLIMIT_FSIZE, &small_files, nullptr), 0);
  EXPECT_THAT(checkpoint(), StartsWith("cannot write"));
  EXPECT_TRUE(std::filesystem::remove(source.options().data_dir / ".locks"));
  EXPECT_TRUE(std::filesystem::is_empty(source.options().data_dir));
  EXPECT_TRUE(source.matches_reference(spec));
}

TEST_F(Recovery, ForgettingAVmDeletesItsCheckpoint) {
  boot_and_checkpoint();
  source.crash();
  ASSERT_TRUE(std::filesystem::exists(file));
  source.hypervisor().forget(kVm);
  world.run_until([this] { return !std::filesystem::exists(file); });
}

}  // namespace
}  // namespace baton::sim::testing
