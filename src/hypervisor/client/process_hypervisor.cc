// Keeps a VmProcess for each VM on the host.
#include "hypervisor/client/process_hypervisor.h"

#include <sys/prctl.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>

#include "base/check.h"
#include "hypervisor/client/vm_process.h"
#include "hypervisor/disk/checkpoint_files.h"
#include "hypervisor/disk/disk.h"

namespace baton::hypervisor {
namespace {

constexpr Duration kLongestWaitForDisk = 2s;

void wait_for_jobs(boost::asio::thread_pool& worker) {
  boost::asio::post(worker, boost::asio::use_future).wait();
}

void remove_checkpoints(const CheckpointFiles& files) {
  // Starting a process for each VM that leaves would cost more than its files do.
  thread_local Disk disk;
  disk.with_lock(files.whole, [&] {
    disk.remove(files.whole);
    disk.remove(files.partial);
    return true;
  });
}

const std::filesystem::path& made_private(const std::filesystem::path& folder) {
  make_private_folder(folder);
  return folder;
}

}  // namespace

ProcessHypervisor::ProcessHypervisor(boost::asio::io_context& io, ProcessOptions options)
    : io_(io),
      options_(std::move(options)),
      locks_(made_private(options_.run_dir)),
      workers_(std::make_shared<Workers>()) {
  // It holds only checkpoints, each of which reports its own failure. A host whose disk has failed needs its agent all
  // the more, to confirm its guests' writes and to be drained.
  Disk().make_private_folder(options_.data_dir);
  // The devices of a VM that was killed become this process's to reap, since a container may have no other that does.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
}

// A SharedState can keep the workers alive for longer than `io`, which their jobs use.
ProcessHypervisor::~ProcessHypervisor() {
  processes_.clear();
  wait_for_jobs(workers_->launcher);
  wait_for_jobs(workers_->cleaner);
  // A thread that hangs on the disk cannot be joined, so it is left behind. The next agent finds what it did not
  // delete.
  const auto deleted = boost::asio::post(*disk_worker_, boost::asio::use_future);
  if (deleted.wait_for(kLongestWaitForDisk) != std::future_status::ready) std::ignore = disk_worker_.release();
}

std::vector<VmName> ProcessHypervisor::adopt(Listener& listener) {
  listener_ = &listener;
  std::vector<VmName> found;
  for (const auto& entry : std::filesystem::directory_iterator(options_.run_dir)) {
    const VmName vm{entry.path().filename().string()};
    const RunFolder folder(entry.path());
    if (is_valid_name(vm.value) && folder.has_lock_file() && !folder.try_remove()) found.push_back(vm);
  }
  for (const VmName& vm : found) track(vm)->adopt();
  return found;
}

void ProcessHypervisor::launch(const VmName& vm, const std::string& backend) {
  const auto program = options_.programs.find(backend);
  if (program == options_.programs.end()) {
    return track(vm)->refuse("this host has no backend " + backend + "; use a host that has it");
  }
  std::vector<std::string> arguments{"--vm",      vm.value,         "--host",     options_.host.value,
                                     "--run-dir", options_.run_dir, "--data-dir", options_.data_dir,
                                     "--history", options_.history};
  if (const auto flags = options_.flags.find(backend); flags != options_.flags.end()) {
    arguments.insert(arguments.end(), flags->second.begin(), flags->second.end());
  }
  track(vm)->launch({.path = program->second, .arguments = std::move(arguments), .own_process_group = true},
                    [this, vm] { return locks_.lock_for(vm); });
}

std::shared_ptr<VmProcess> ProcessHypervisor::track(const VmName& vm) {
  BATON_CHECK(listener_ && is_valid_name(vm.value) && !processes_.contains(vm));
  VmProcess::Callbacks callbacks;
  callbacks.on_event = [this, vm](const vm::Event& event) { on_event(vm, event); };
  callbacks.on_exit = [this, vm] {
    reservations_.remove(vm);
    processes_.erase(vm);
    listener_->on_vm_exit(vm);
  };
  const RunFolder folder(options_.run_dir / vm.value);
  return processes_[vm] = std::make_shared<VmProcess>(io_, workers_, folder, std::move(callbacks));
}

void ProcessHypervisor::on_event(const VmName& vm, const vm::Event& event) {
  if (event.has_receiving()) {
    const std::shared_ptr<MappedState> state = processes_.at(vm)->shared_state();
    const MemoryFile& memory = state->guest() ? state->guest()->memory() : state->layout().file();
    reservations_.watch(vm, std::shared_ptr<const MemoryFile>(state, &memory));
  }
  reservations_.on_event(vm, event);
  listener_->on_vm_event(vm, event);
}

void ProcessHypervisor::send(const VmName& vm, vm::Command command) {
  const auto found = processes_.find(vm);
  if (found == processes_.end()) return;
  if (command.has_start() || command.has_receive()) {
    command.set_promised_bytes(reservations_.untouched(std::chrono::steady_clock::now()).count());
    reservations_.add(vm, command.has_start() ? command.start().spec() : command.receive().spec());
  }
  if (command.has_receive()) command.mutable_receive()->set_takes_guest_pages(true);
  found->second->send(command);
}

void ProcessHypervisor::kill(const VmName& vm) {
  if (const auto found = processes_.find(vm); found != processes_.end()) found->second->kill();
}

// On the launcher, which makes the folder first.
void ProcessHypervisor::write_note(const VmName& vm, const std::string& name, const std::string& bytes) {
  boost::asio::post(workers_->launcher,
                    [folder = RunFolder(options_.run_dir / vm.value), name, bytes] { folder.write_note(name, bytes); });
}

std::string ProcessHypervisor::read_note(const VmName& vm, const std::string& name) const {
  return RunFolder(options_.run_dir / vm.value).read_note(name);
}

void ProcessHypervisor::forget(const VmName& vm) {
  boost::asio::post(*disk_worker_, [files = CheckpointFiles(options_.data_dir, vm)] { remove_checkpoints(files); });
}

std::vector<VmName> ProcessHypervisor::checkpoints() const {
  std::vector<VmName> found;
  for (const std::filesystem::path& file : Disk().list_files(options_.data_dir)) {
    const VmName vm{file.stem().string()};
    const CheckpointFiles files(options_.data_dir, vm);
    if (is_valid_name(vm.value) && (file == files.whole || file == files.partial)) found.push_back(vm);
  }
  return found;
}

std::vector<VmName> ProcessHypervisor::vms() const {
  std::vector<VmName> names;
  names.reserve(processes_.size());
  for (const auto& [name, process] : processes_) names.push_back(name);
  return names;
}

bool ProcessHypervisor::vms_are_in_scope() const {
  return std::ranges::all_of(vms(), [this](const VmName& vm) {
    const std::optional<pid_t> pid = RunFolder(options_.run_dir / vm.value).noted_pid();
    return pid && locks_.is_in_scope(*pid, vm);
  });
}

DirtyLog& ProcessHypervisor::dirty_log(const VmName& vm) {
  return processes_.at(vm)->dirty_log();
}

std::shared_ptr<SharedState> ProcessHypervisor::shared_state(const VmName& vm) {
  const auto found = processes_.find(vm);
  return found == processes_.end() ? nullptr : found->second->shared_state();
}

}  // namespace baton::hypervisor
