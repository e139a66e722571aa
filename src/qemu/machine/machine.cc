// Sets QEMU up to be held in precopy, and follows its events.
#include "qemu/machine/machine.h"

#include <sys/syscall.h>

#include <fstream>

#include "base/log.h"
#include "base/scheduling.h"
#include "hypervisor/backends.h"
#include "hypervisor/handover/failure.h"
#include "hypervisor/ipc/shared_layout.h"
#include "hypervisor/shape.h"
#include "qemu/machine/command_line.h"
#include "qemu/process/spare_threads.h"

namespace baton::qemu {
namespace {

constexpr Duration kAskAgainAfter = 1ms;
// A guest that has just arrived may be refused because its disks are still locked, or its storage is away. It may be
// the only copy, so QEMU is asked until the agent says otherwise, but less often, and the log says why.
constexpr Duration kLongRefusal = 1s;
constexpr Duration kLookForRoomEvery = 1s;
// A guest that is booting does not notice the button.
constexpr Duration kPressAgainAfter = 3s;
// An emulator translates all of an arriving guest's code afresh. Its clients should not wait behind the code by which
// it announces itself too (journal/against-virsh.md).
constexpr Duration kEmulatorWarmsUpIn = 150ms;
// QEMU hands each 128 pages to a channel's thread, and with only one it would wait for that to wake each time.
constexpr int kChannels = 4;

nlohmann::json capabilities() {
  nlohmann::json list;
  for (const char* name :
       {"events", "return-path", "switchover-ack", "pause-before-switchover", "late-block-activate"}) {
    list.push_back({{"capability", name}, {"state", true}});
  }
  return {{"capabilities", list}};
}

nlohmann::json parameters() {
  constexpr uint64_t kUnlimitedBytesPerS = uint64_t{1} << 40;
  constexpr uint64_t kLeftAtEndOfPass = 64 << 10;
  // The agent paces the stream. QEMU begins a new pass once what is left would go within its downtime limit, so those
  // two make that a fixed size. It announces the guest once it has loaded, which is before the grant, so the links are
  // down until then. With no rounds at all it would free a NIC's timer, and crash when the guest resets that NIC.
  return {{"max-bandwidth", kUnlimitedBytesPerS},
          {"downtime-limit", 1},
          {"avail-switchover-bandwidth", kLeftAtEndOfPass * 1000},
          {"announce-rounds", 1}};
}

hypervisor::RunFolder run_folder(const hypervisor::VmArguments& arguments) {
  return hypervisor::RunFolder(arguments.run_dir / arguments.vm.value);
}

vfio::Host vfio_host(const hypervisor::VmArguments& arguments) {
  vfio::Host host{.run_dir = arguments.run_dir, .data_dir = arguments.data_dir};
  std::ranges::transform(arguments.vfio_devices, std::back_inserter(host.devices), vfio::from_word);
  return host;
}

std::string threads_of(pid_t process) {
  return "/proc/" + std::to_string(process) + "/task";
}

// Devices pin all of it as QEMU starts, and pinned pages could no longer be joined into huge ones.
std::shared_ptr<const hypervisor::MemoryFile> memory_for(const v1::VmSpec& spec) {
  std::shared_ptr<const hypervisor::MemoryFile> memory = hypervisor::guest_memory(hypervisor::page_count(spec));
  if (!spec.qemu().vfio().empty()) memory->allocate(0, memory->size().count());
  return memory;
}

std::vector<Nic> nics_for(const VmName& vm, const v1::QemuSettings& settings) {
  std::vector<Nic> nics;
  nics.reserve(settings.nics_size());
  for (int nic = 0; nic < settings.nics_size(); ++nic) {
    nics.emplace_back(settings.nics(nic), mac_of(vm, settings, nic));
  }
  return nics;
}

}  // namespace

void check_spec(const v1::VmSpec& spec, const hypervisor::VmArguments& arguments) {
  if (const std::string problem = problem_with(spec); !problem.empty()) throw std::runtime_error(problem);
  for (const std::string& feature : features_needed_by(spec)) {
    if (!arguments.features.contains(feature)) throw std::runtime_error("this host does not offer " + feature);
  }
}

Machine::Machine(const hypervisor::VmArguments& arguments, v1::VmSpec spec, uint64_t epoch, int device_port,
                 bool incoming)
    : arguments_(arguments),
      spec_(std::move(spec)),
      history_(arguments, epoch),
      console_(arguments.run_dir / arguments.vm.value),
      nics_(nics_for(arguments.vm, spec_.qemu())),
      memory_(memory_for(spec_)),
      images_(arguments.image_dir, arguments.vm, spec_.qemu(), incoming),
      disks_(*images_.files(), spec_.qemu()),
      clock_(spec_.qemu().guest_agent() ? std::make_optional<ClockSetter>(arguments.vm, incoming) : std::nullopt),
      vfio_(arguments.vm, spec_.qemu(), vfio_host(arguments)),
      process_(command_line(device_port, incoming)),
      monitor_(process_.take_monitor(), std::bind_front(&Machine::on_event, this)),
      syncs_(process_.pid(), process_.take_sync_calls(), disks_.written().size(), shim_.page()),
      flusher_(run_folder(arguments), disks_.written(), syncs_) {
  const auto on_vcpus = [this, incoming](const nlohmann::json& vcpus) {
    std::set<pid_t> threads;
    for (const auto& vcpu : vcpus) threads.insert(vcpu.at("thread-id").get<pid_t>());
    throttle_.set_threads({threads.begin(), threads.end()});
    // They have inherited the agent's short turns.
    for (const pid_t thread : threads) set_haste(Haste::kNone, thread);
    // QEMU answers only once it has built the whole machine.
    images_.take();
    adopt_devices(incoming);
  };
  monitor_.post({.name = "migrate-set-capabilities", .arguments = capabilities()});
  monitor_.post({.name = "migrate-set-parameters", .arguments = parameters()});
  disks_.start_exports(monitor_, run_folder(arguments));
  if (incoming) set_links(/*up=*/false);
  monitor_.post({.name = "query-cpus-fast", .on_return = on_vcpus});
}

CommandLine Machine::command_line(int device_port, bool incoming) const {
  Attachments attachments{.console = console_.far_end(), .device_port = device_port, .memory = memory_->fd()};
  attachments.images = *images_.files();
  attachments.disks = disks_.all();
  if (clock_) attachments.guest_agent = clock_->far_end();
  attachments.vfio = &vfio_;
  attachments.vfio_is_lent = loan_.is_wanted();
  attachments.nics = nics_;
  CommandLine command = qemu::command_line(spec_, arguments_, attachments, incoming);
  shim_.add_to(command, memory_->fd(), memory_block_of(spec_.qemu()));
  loan_.add_to(command);
  return command;
}

// Those of a guest that boots are stopped and started once, which shows what a pause would cost.
void Machine::adopt_devices(bool incoming) {
  if (std::vector<std::unique_ptr<vfio::Driver>> drivers = loan_.take(); !drivers.empty()) {
    bank_.adopt(std::move(drivers));
    if (!incoming) bank_.bring_to(vfio::Activity::kStopped);
  }
  if (incoming && !vfio_refusal().empty()) throw std::runtime_error(vfio_refusal());
}

void Machine::watch(hypervisor::Poller& poller) const {
  poller.watch(monitor_.fd());
  poller.watch(process_.errors_fd());
  console_.watch(poller);
  throttle_.watch(poller);
  bank_.watch(poller);
  for (const Nic& nic : nics_) {
    nic.watch(poller);
    if (may_wait_for_nics()) poller.wake_by(nic.next_look());
  }
  syncs_.watch(poller);
  heard_errors_.watch(poller);
  if (clock_) clock_->watch(poller);
  flusher_.watch(poller);
  if (needs_cont()) poller.wake_by(std::max(continue_at_, Time::clock::now()));
  poller.wake_by(guest_announces_at_);
  if (!hangs()) poller.wake_by(hangs_at());
  if (running() && monitor_.idle()) poller.wake_by(press_power_button_at_);
}

// A guest that is paused or throttled would stand still for as long as this process waited.
bool Machine::may_wait_for_nics() const {
  return running() && throttle_.percent() == 0;
}

Levels Machine::levels() const {
  Levels levels;
  for (const Nic& nic : nics_) nic.add_levels_to(levels);
  return levels;
}

void Machine::require_levels(Levels needed) {
  arrival_ = {.needed = std::move(needed), .offered = levels()};
  // A process of 0.3.0 names none, and the controller has then been the only judge.
  for (const auto& [name, level] : arrival_.offered) arrival_.needed.try_emplace(name, 0);
  if (const Levels lacking = shortfall(arrival_.needed, arrival_.offered); !lacking.empty())
    throw std::runtime_error("the guest may be using " + describe(lacking) + ", which this host lacks");
}

std::string Machine::network_trouble() const {
  const auto troubled = std::ranges::find_if(nics_, [](const Nic& nic) { return !nic.trouble().empty(); });
  return troubled == nics_.end() ? "" : troubled->trouble();
}

Time Machine::hangs_at() const {
  return monitor_.idle() ? kNever : monitor_.silent_since() + hypervisor::kLongestSilenceOfQemu;
}

void Machine::on_wake(const hypervisor::Poller& poller) {
  for (Nic& nic : nics_) {
    nic.on_wake(poller);
    if (may_wait_for_nics()) nic.look_after();
  }
  console_.on_wake(poller);
  if (poller.ready(process_.errors_fd())) read_errors();
  syncs_.start();
  if (syncs_.take_failures(poller)) heard_errors_.on_failure();
  if (poller.ready(monitor_.fd())) read_monitor();
  heard_errors_.on_wake(running());
  if (clock_ && poller.ready(clock_->fd())) clock_->on_readable(std::chrono::system_clock::now());
  flusher_.on_wake(poller);
  throttle_.on_wake(running());
  bank_.on_wake(/*vcpus_are_stopped=*/!running_ && !continuing_);
  keep_running();
  if (Time::clock::now() >= guest_announces_at_) have_guest_announce();
  // Presses must not pile up while QEMU hangs, since the monitor has room for only a few commands.
  if (running() && monitor_.idle() && Time::clock::now() >= press_power_button_at_) press_power_button();
}

void Machine::read_monitor() {
  try {
    monitor_.on_readable();
  } catch (const Monitor::Closed&) {
    console_.flush();
    const std::string how = process_.describe_exit();
    if (powered_off_) throw PoweredOff{};
    if (how.find("load of migration failed") != std::string::npos) throw handover::RejectedState(how);
    throw std::runtime_error(how);
  }
}

void Machine::read_errors() {
  constexpr size_t kLongestLine = 1024;
  for (const char letter : process_.read_errors()) {
    if (letter == '\n') {
      log::info("qemu_said", {{"vm", arguments_.vm.value}, {"detail", std::exchange(error_line_, {})}});
    } else if (error_line_.size() < kLongestLine) {
      error_line_ += letter;
    }
  }
}

void Machine::run(const std::string& from) {
  if (!std::exchange(should_run_, true)) history_.on_asked_to_run(from);
  if (has_run_) bank_.bring_to(vfio::Activity::kRunning);
  console_.on_run();
  keep_running();
}

void Machine::start(const std::string& from) {
  for (const Nic& nic : nics_) {
    if (from == "migration") nic.announce();
  }
  if (from == "migration") set_links(/*up=*/true);
  // It is the only copy from here on.
  if (from == "migration") shim_.page()->has_run = true;
  run(from);
  huge_pages_.start();
  if (nics_.empty()) return;
  if (arguments_.features.contains(kKvm)) return have_guest_announce();
  guest_announces_at_ = Time::clock::now() + kEmulatorWarmsUpIn;
}

void Machine::announce_again() {
  for (Nic& nic : nics_) nic.announce_again();
  if (!nics_.empty()) have_guest_announce();
}

// The guest sees none of this, since the state of its NICs arrives after the first call.
void Machine::set_links(bool up) {
  for (size_t nic = 0; nic < nics_.size(); ++nic) {
    monitor_.post({.name = "set_link", .arguments = {{"name", "nic" + std::to_string(nic)}, {"up", up}}});
  }
}

// It does so on each of its VLANs. A restarted guest may have changed hosts too.
void Machine::have_guest_announce() {
  guest_announces_at_ = kNever;
  monitor_.post({.name = "announce-self", .arguments = {{"initial", 50}, {"step", 100}, {"max", 550}, {"rounds", 5}}});
}

bool Machine::needs_cont() const {
  return should_run_ && images_.taken() && !running_ && !stopping_ && !continuing_ && !bank_.is_changing();
}

// They may act on the world as soon as they run, so QEMU first does the part of `cont` that it may refuse.
void Machine::start_devices() {
  const auto on_return = [this](const nlohmann::json&) {
    continuing_ = false;
    has_started_devices_ = true;
    if (should_run_) bank_.bring_to(vfio::Activity::kRunning);
  };
  monitor_.post({.name = "blockdev-set-active",
                 .arguments = {{"active", true}},
                 .on_return = on_return,
                 .on_error = std::bind_front(&Machine::on_cont_refused, this)});
}

void Machine::keep_running() {
  if (!needs_cont() || Time::clock::now() < continue_at_) return;
  continuing_ = true;
  if (disks_.suspected()) {
    return disks_.check(monitor_, [this](const std::string& trouble) {
      continuing_ = false;
      if (!trouble.empty()) on_cont_refused(trouble);
    });
  }
  if (!bank_.is_at(vfio::Activity::kRunning)) return start_devices();
  bank_.on_vcpus_starting();
  const auto on_return = [this](const nlohmann::json&) {
    continuing_ = false;
    if (!std::exchange(has_run_, true)) images_.on_first_run();
    if (std::exchange(owes_announcement_, false)) announce_again();
    continue_at_ = std::max(continue_at_, Time::clock::now() + kAskAgainAfter);
    refusing_since_ = kNever;
  };
  monitor_.post({.name = "cont", .on_return = on_return, .on_error = std::bind_front(&Machine::on_cont_refused, this)});
}

void Machine::on_cont_refused(const std::string& why) {
  const Time now = Time::clock::now();
  continuing_ = false;
  disks_.suspect();
  // The guest's state is beyond repair, as after an internal error of KVM's.
  if (why.starts_with("Resetting the Virtual Machine is required") && !powered_off_) {
    throw std::runtime_error("QEMU cannot go on with the guest: " + process_.last_error());
  }
  refusing_since_ = std::min(refusing_since_, now);
  const bool lasting = now - refusing_since_ >= kLongRefusal;
  continue_at_ = now + (lasting ? kLongRefusal : kAskAgainAfter);
  if (!lasting) return;
  if (!has_run_ && !has_started_devices_ && !insists_) throw NeverRan("QEMU will not run the guest: " + why);
  log::warning("qemu_will_not_run", {{"vm", arguments_.vm.value}, {"detail", why}});
}

void Machine::stop() {
  should_run_ = false;
  stopping_ = true;
  history_.on_asked_to_stop();
  console_.on_stop();
  throttle_.on_wake(/*runs=*/false);
  for (Nic& nic : nics_) nic.start_recording();
  const auto on_answer = [this](const auto& /*answer*/) { stopping_ = false; };
  monitor_.post({.name = "stop", .on_return = on_answer, .on_error = on_answer});
}

void Machine::press_power_button() {
  monitor_.post({.name = "system_powerdown"});
  press_power_button_at_ = Time::clock::now() + kPressAgainAfter;
}

void Machine::require_threads_to_migrate() {
  // The migration's own, its return path's, one that connects, and two for flushes.
  constexpr size_t kBesideChannels = 5;
  // Each channel is connected by another.
  require_spare_threads(kBesideChannels + 2 * size_t{kChannels});
}

void Machine::prepare_migration(bool names_pages) {
  migration_ = "none";
  passes_ = 0;
  pass_began_ = Time::clock::now();
  const auto on_error = std::bind_front(&Machine::on_migration_refused, this);
  const nlohmann::json multifd{{"capability", "multifd"}, {"state", names_pages}};
  monitor_.post({.name = "migrate-set-capabilities",
                 .arguments = {{"capabilities", nlohmann::json::array({multifd})}},
                 .on_error = on_error});
  // To look for zeros QEMU would read each page, and so allocate it.
  monitor_.post(
      {.name = "migrate-set-parameters",
       .arguments = {{"multifd-channels", kChannels}, {"zero-page-detection", names_pages ? "none" : "legacy"}},
       .on_error = on_error});
}

// A refusal must end only the attempt.
void Machine::on_migration_refused(const std::string& why) {
  log::warning("qemu_will_not_migrate", {{"vm", arguments_.vm.value}, {"detail", why}});
  migration_ = "failed";
  zeros_.set_reading(false);
  monitor_.post({.name = "closefd", .arguments = {{"fdname", "stream"}}, .on_error = [](const std::string&) {}});
}

void Machine::migrate(const std::string& command, const Descriptor& socket) {
  prepare_migration(/*names_pages=*/false);
  const auto on_error = std::bind_front(&Machine::on_migration_refused, this);
  monitor_.post(
      {.name = "getfd", .arguments = {{"fdname", "stream"}}, .on_error = on_error, .descriptor = socket.get()});
  monitor_.post({.name = command, .arguments = {{"uri", "fd:stream"}}, .on_error = on_error});
}

// Multifd takes no descriptor. The address leads nowhere: the shim answers in its place.
void Machine::migrate_naming_pages() {
  prepare_migration(/*names_pages=*/true);
  monitor_.post({.name = "migrate",
                 .arguments = {{"uri", "unix:/dev/null/baton"}},
                 .on_error = std::bind_front(&Machine::on_migration_refused, this)});
}

void Machine::continue_migration() {
  disks_.suspect();
  // It is refused only if the migration has failed meanwhile.
  monitor_.post(
      {.name = "migrate-continue", .arguments = {{"state", "pre-switchover"}}, .on_error = [](const std::string&) {}});
}

// A migration can be yanked from its beginning until the last step of its cleanup.
bool Machine::has_cleaned_up() {
  const auto on_return = [this](const nlohmann::json& instances) {
    owes_cleanup_ = std::ranges::any_of(instances, [](const auto& each) { return each.at("type") == "migration"; });
  };
  if (owes_cleanup_ && monitor_.idle()) monitor_.post({.name = "query-yank", .on_return = on_return});
  return !owes_cleanup_;
}

bool Machine::is_parked() const {
  bool readable = false;
  std::error_code error;
  for (const auto& thread : std::filesystem::directory_iterator(threads_of(process_.pid()), error)) {
    std::string call;
    std::ifstream(thread.path() / "syscall") >> call;
    if (call == std::to_string(SYS_sendmsg)) return true;
    readable |= !call.empty();
  }
  return !readable;
}

void Machine::on_event(const std::string& name, const nlohmann::json& data) {
  if (name == "MIGRATION") migration_ = data.at("status");
  if (name == "MIGRATION") owes_cleanup_ = migration_ == "failed";
  if (name == "MIGRATION" && has_migration_ended()) zeros_.set_reading(false);
  if (name == "SHUTDOWN") powered_off_ = data.at("guest");
  if (name == "BLOCK_IMAGE_CORRUPTED") has_corrupt_disk_ |= data.value("fatal", false);
  if (name == "BLOCK_IO_ERROR") heard_errors_.on_failure();
  halts_.on_event(Time::clock::now(), name, data);
  if (name == "MIGRATION_PASS") {
    ++passes_;
    pass_began_ = Time::clock::now();
  }
  if (name != "RESUME" && name != "STOP") return;
  running_ = name == "RESUME";
  if (running_) shim_.page()->has_run = true;
  if (running_ && clock_) clock_->on_running(std::chrono::system_clock::now());
  if (running_) return history_.on_running();
  console_.flush();
  if (stopping_) return history_.on_stopped();
  // QEMU has stopped the guest by itself, as it does when a write finds no room.
  continue_at_ = Time::clock::now() + kLookForRoomEvery;
}

void Machine::hurry(bool in_pause) {
  if (std::exchange(hurried_, in_pause) == in_pause) return;
  for (const pid_t id : syncs_.threads()) set_haste(in_pause ? Haste::kInPause : Haste::kShortTurns, id);
  for (const pid_t id : bank_.threads()) set_haste(in_pause ? Haste::kInPause : Haste::kShortTurns, id);
  std::error_code error;
  for (const auto& thread : std::filesystem::directory_iterator(threads_of(process_.pid()), error)) {
    const pid_t id = std::stoi(thread.path().filename());
    if (!throttle_.is_vcpu(id)) set_haste(in_pause ? Haste::kInPause : Haste::kShortTurns, id);
  }
}

}  // namespace baton::qemu
