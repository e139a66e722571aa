// Drives a ProcessHypervisor by hand.
#include "tests/simulated_vm/test_host.h"

#include <google/protobuf/text_format.h>
#include <sys/socket.h>

#include <boost/asio/executor_work_guard.hpp>
#include <fstream>
#include <sstream>

#include "base/check.h"
#include "baton/journal_claim.pb.h"
#include "hypervisor/ipc/run_folder.h"
#include "simulation/journal/search.h"
#include "storage/paths.h"

namespace baton::sim::testing {
namespace {

TestHost::Flags with_storage(TestHost::Flags flags, const World& world) {
  flags["simulated"] = {"--storage-dir", world.storage_dir};
  return flags;
}

}  // namespace

World::World() {
  std::filesystem::create_directories(storage_dir / storage::claims_folder(kVm));
  set_storage_up(true);
}

void World::set_storage_up(bool up) const {
  std::ofstream(storage_dir / storage::kClusterIdFile) << (up ? contract::kCluster.value : "");
}

std::filesystem::path World::journal_file(uint64_t claim, uint64_t part) const {
  return storage_dir / storage::numbered(journal::Paths{kVm}.journal(claim), part);
}

void World::keep_claim(uint64_t number, const std::string& arrival) {
  journal::Claim claim;
  claim.add_holders();
  claim.set_arrival(arrival);
  std::string text;
  google::protobuf::TextFormat::PrintToString(claim, &text);
  std::ofstream(storage_dir / journal::Paths{kVm}.claim(number)) << text;
}

void World::run_one() {
  const auto keep_running = boost::asio::make_work_guard(io);
  io.restart();
  io.run_one_for(1ms);
}

TestHost::TestHost(World& world, const std::string& name, Programs programs, Flags flags)
    : DrivenHost(world),
      world_(world),
      options_{.programs = std::move(programs),
               .host = HostName{name},
               .run_dir = world.folder / name / "run",
               .data_dir = world.folder / name / "data",
               .history = world.history,
               .flags = with_storage(std::move(flags), world)} {
  start_agent();
}

TestHost::~TestHost() {
  if (!hypervisor_) start_agent();
  crash();
}

void TestHost::on_agent_lost() {
  world_.io.restart();
  world_.io.poll();
  hypervisor_.reset();
}

TestHost::Facts TestHost::facts() {
  const nlohmann::json answer = stat();
  return {answer["state"] == "running", answer["tracking"].get<bool>(), answer["throttle_percent"]};
}

size_t TestHost::count_events(const std::string& kind) const {
  return std::ranges::count_if(read_events(world_.history, kind),
                               [this](const nlohmann::json& event) { return event["host"] == options_.host.value; });
}

void TestHost::land(DrivenHost& from, const peer::Chunk& chunk, std::optional<size_t> corrupt_at) {
  const auto source = dynamic_cast<TestHost&>(from).hypervisor().shared_state(kVm);
  const auto destination = hypervisor_->shared_state(kVm);
  if (!source || !destination) throw std::runtime_error("the attempt is over");
  const auto payload = source->locate(chunk);
  const auto places = destination->locate(chunk);
  BATON_CHECK(!payload.empty() && payload.size() == places.size());
  destination->before_landing(chunk);
  for (size_t part = 0; part < payload.size(); ++part) std::ranges::copy(payload[part], places[part].begin());
  if (corrupt_at) places[0][*corrupt_at] ^= std::byte{1};
  destination->after_landing(chunk);
}

Descriptor TestHost::tell_guest(const std::string& request) {
  Descriptor client = hypervisor::RunFolder(options_.run_dir / kVm.value).connect(hypervisor::kGuestSocket);
  const std::string line = request + '\n';
  if (::send(client.get(), line.data(), line.size(), MSG_NOSIGNAL) != std::ssize(line)) {
    throw std::runtime_error("cannot reach the guest");
  }
  return client;
}

std::optional<std::string> TestHost::try_answer(const Descriptor& client) {
  std::string line(1024, '\0');
  const ssize_t length = ::recv(client.get(), line.data(), line.size(), 0);
  if (length < 0) return std::nullopt;
  return line.substr(0, std::max<ssize_t>(length - 1, 0));
}

std::string TestHost::await_answer(const Descriptor& client) {
  std::optional<std::string> answer;
  world_.run_until([&] { return (answer = try_answer(client)).has_value(); });
  return *answer;
}

::testing::AssertionResult TestHost::matches_reference(const v1::VmSpec& spec) {
  const std::string answer = ask_guest("audit");
  std::string verdict;
  uint64_t step = 0;
  uint64_t sequence = 0;
  std::string digest;
  std::istringstream(answer) >> verdict >> step >> sequence >> digest;
  const std::string expected = expected_digest(world_.history, spec, step, sequence);
  if (digest == expected) return ::testing::AssertionSuccess();
  return ::testing::AssertionFailure() << "the audit said \"" << answer << "\" and the reference " << expected;
}

pid_t TestHost::pid() const {
  return hypervisor::RunFolder(options_.run_dir / kVm.value).noted_pid().value();
}

}  // namespace baton::sim::testing
