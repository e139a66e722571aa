// Drives a ProcessHypervisor by hand.
#include "tests/simulated_vm/test_host.h"

#include <sys/socket.h>

#include <boost/asio/executor_work_guard.hpp>
#include <sstream>

#include "hypervisor/ipc/run_folder.h"
#include "tests/support/text_format.h"

namespace baton::sim::testing {

void World::run_until(const std::function<bool()>& done) {
  const auto keep_running = boost::asio::make_work_guard(io);
  io.restart();
  const Time deadline = std::chrono::steady_clock::now() + 1min;
  while (!done()) {
    if (std::chrono::steady_clock::now() > deadline) throw std::runtime_error("waited a minute in vain");
    io.run_one_for(1ms);
  }
}

void World::run_for(Duration duration) {
  const Time end = std::chrono::steady_clock::now() + duration;
  run_until([end] { return std::chrono::steady_clock::now() >= end; });
}

vm::Command command(uint64_t attempt, const std::string& text) {
  auto command = parse<vm::Command>(text);
  command.set_attempt(attempt);
  return command;
}

TestHost::TestHost(World& world, const std::string& name)
    : world_(world),
      options_{.vm_program = BATON_VM_PROGRAM,
               .host = HostName{name},
               .run_dir = world.folder / name / "run",
               .data_dir = world.folder / name / "data",
               .history = world.history} {
  start_agent();
}

TestHost::~TestHost() {
  if (!hypervisor_) start_agent();
  crash();
}

std::vector<VmName> TestHost::start_agent() {
  std::vector<VmName> found = hypervisor_.emplace(world_.io, options_).adopt(*this);
  has_vm_ = !found.empty();
  return found;
}

void TestHost::lose_agent() {
  world_.io.restart();
  world_.io.poll();
  hypervisor_.reset();
  events_.clear();
}

void TestHost::launch() {
  events_.clear();
  hypervisor_->launch(kVm);
  has_vm_ = true;
}

vm::Standing TestHost::start(const v1::VmSpec& spec, bool first_boot) {
  launch();
  vm::Command command;
  *command.mutable_start()->mutable_spec() = spec;
  command.mutable_start()->set_epoch(first_boot ? world_.epoch : ++world_.epoch);
  command.mutable_start()->set_first_boot(first_boot);
  command.mutable_start()->mutable_journal()->Add(world_.journal.begin(), world_.journal.end());
  send(command);
  return await(vm::Event::kRunning).running();
}

void TestHost::crash() {
  hypervisor_->kill(kVm);
  await_exit();
}

void TestHost::await_exit() {
  world_.run_until([this] { return !has_vm_; });
}

std::optional<vm::Event> TestHost::take(vm::Event::KindCase kind) {
  const auto found = std::find_if(events_.begin(), events_.end(),
                                  [kind](const vm::Event& event) { return event.kind_case() == kind; });
  if (found == events_.end()) return std::nullopt;
  vm::Event event = std::move(*found);
  events_.erase(found);
  return event;
}

vm::Event TestHost::await(vm::Event::KindCase kind) {
  std::optional<vm::Event> event;
  world_.run_until([&] { return (event = take(kind)) || !has_vm_; });
  if (!event) throw std::runtime_error("the VM exited: " + take(vm::Event::kFailed).value_or(vm::Event{}).failed());
  return *event;
}

void TestHost::on_vm_event(const VmName&, const vm::Event& event) {
  if (event.has_append()) return on_append(event.append());
  events_.push_back(event);
}

void TestHost::on_vm_exit(const VmName&) {
  has_vm_ = false;
}

void TestHost::on_append(const journal::Append& append) {
  if (!world_.store_is_up) return;
  const auto length = [this] { return world_.journal.empty() ? 0 : world_.journal.back().to(); };
  const bool owner = append.epoch() == world_.epoch;
  if (owner && append.entry().from() == length()) {
    if (append.entry().compacts()) world_.journal.clear();
    world_.journal.push_back(append.entry());
  }
  vm::Command answer;
  answer.mutable_appended()->set_epoch(append.epoch());
  answer.mutable_appended()->set_owner(owner);
  answer.mutable_appended()->set_length(length());
  send(answer);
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
