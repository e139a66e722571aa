// Hands each thing that falls due to the part that owns it.
#include "qemu/vm_loop.h"

#include <csignal>

#include "base/log.h"
#include "base/scheduling.h"
#include "hypervisor/available_memory.h"
#include "hypervisor/handover/failure.h"
#include "hypervisor/shape.h"
#include "hypervisor/shutdown.h"
#include "qemu/power_off_note.h"

namespace baton::qemu {
namespace {

// After an attempt, the agent may go on sending from the window for a moment.
constexpr Duration kKeepWindowFor = 1s;

// The guest's memory is a file apart.
vm::Sharing only_windows(const v1::VmSpec& spec) {
  vm::Sharing sharing = hypervisor::sharing_of(spec);
  sharing.clear_pages();
  return sharing;
}

}  // namespace

int VmLoop::run() {
  try {
    serve();
  } catch (const PoweredOff&) {
    if (sender_) answer_console();
    tell_powered_off();
    return 0;
  } catch (const std::exception& error) {
    agent_.tell(handover::failed_event(handover_.attempt(), error));
    if (may_have_a_grant_coming() || dynamic_cast<const NeverRan*>(&error)) tell_never_ran();
    agent_.flush();
    return 1;
  }
  if (may_have_a_grant_coming()) tell_never_ran();
  return 0;
}

// Returns if the process loses its agent before it has run its VM.
void VmLoop::serve() {
  for (;;) {
    sleep();
    if (machine_) machine_->on_wake(poller_);
    if (vfio_sender_) vfio_sender_->on_wake();
    if (sender_) sender_->on_wake();
    answer_inspection();
    if (mark_) tell_mark();
    if (devices_) devices_->on_wake(poller_, handover_);
    if (!serve_agent()) return;
    if (receiver_) tell_loading(receiver_->on_wake());
    if (vfio_receiver_) tell_loading(vfio_receiver_->on_wake());
    if (devices_) devices_->after_commands();
    handover_.on_time();
    follow_claim();
    if (sender_) answer_console();
    if (devices_) device_port_->on_wake(poller_, *devices_);
    if (!sender_ || !own_window_) continue;
    if (handover_.source()->tracking()) release_window_at_ = now() + kKeepWindowFor;
    if (now() < release_window_at_) continue;
    own_window_->release_windows();
    release_window_at_ = kNever;
  }
}

void VmLoop::tell_loading(std::optional<vm::Loading> loading) {
  if (!loading) return;
  vm::Event event;
  *event.mutable_loading() = *std::move(loading);
  handover_.tell(handover_.attempt(), std::move(event));
}

void VmLoop::sleep() {
  handover_.report_devices();
  agent_.flush();
  agent_.watch(poller_);
  if (machine_) machine_->watch(poller_);
  if (sender_) sender_->watch(poller_);
  if (vfio_sender_) vfio_sender_->watch(poller_);
  if (sender_) claim_watch_.watch(poller_);
  if (inspection_) inspection_->watch(poller_);
  if (mark_) mark_->watch(poller_);
  if (receiver_) receiver_->watch(poller_);
  if (devices_) devices_->watch(poller_, handover_);
  if (devices_) device_port_->watch(poller_);
  if (machine_) set_priority();
  poller_.wake_by(std::min(handover_.next_wake(), release_window_at_));
  poller_.wait();
}

// A source that has given up keeps it, to pass on the frames that it has recorded before it is ended.
void VmLoop::set_priority() {
  const handover::Destination* destination = handover_.destination();
  const bool stopped = sender_ && (!machine_->should_run() || (in_pause_ && !machine_->running()));
  const bool in_pause = destination ? destination->in_pause() : stopped && !handover_.standing().suspended();
  const bool changed = std::exchange(in_pause_, in_pause) != in_pause;
  // The devices lower it as soon as their own part is over.
  if (in_pause && (changed || devices_)) set_haste(Haste::kWatchdog);
  machine_->hurry(in_pause);
  if (changed && !in_pause) set_haste(Haste::kShortTurns);
}

// Returns false if the process must exit.
bool VmLoop::serve_agent() {
  agent_.on_wake(poller_);
  if (agent_.take_successor()) handover_.on_new_agent();
  for (vm::Command command; agent_.take(command);) {
    if (command.has_die()) std::raise(SIGKILL);
    if (command.has_console()) {
      if (sender_) machine_->console().on_call(command.console());
      continue;
    }
    if (command.has_ping()) claim_watch_.rest(now());
    if (command.has_inspect() && sender_ && !inspection_) inspect();
    if (command.has_raise_mark() && sender_ && mark_) mark_->begin(command.raise_mark());
    // The answer waits for QEMU's; see starting().
    if (command.has_ping() && receiver_) machine_->monitor().post({.name = "query-status"});
    if (command.has_stand_down() && sender_) machine_->stop_insisting();
    command.has_ping() && sender_ ? ping_qemu(command) : handover_.on_command(command);
  }
  if (!agent_.take_loss()) return true;
  claim_watch_.on_agent_lost(now());
  if (handover_.standing().arrived_by() != 0) machine_->stop_insisting();
  return handover_.on_agent_lost();
}

void VmLoop::follow_claim() {
  const handover::Source* source = handover_.source();
  const vm::Standing& standing = handover_.standing();
  if (!source || source->given_up() || standing.suspended()) claim_watch_.rest(now());
  const std::optional<claims::Claim> newest = claim_watch_.advance(now(), ClusterId{standing.identity().cluster_id()});
  const ClaimVerdict verdict = newest ? judge(*newest, standing, source->newest_attempt()) : ClaimVerdict::kRunOn;
  if (verdict == ClaimVerdict::kRunOn) return;
  const std::string why = "this host has been fenced, and host " + newest->holders(0).host() + " has claimed the VM";
  log::warning(verdict == ClaimVerdict::kEnd ? "process_ended" : "copy_suspended", {{"detail", why}});
  if (verdict == ClaimVerdict::kEnd) throw std::runtime_error(why);
  vm::Command suspend;
  suspend.set_suspend(true);
  handover_.on_command(suspend);
  vm::Event event;
  *event.mutable_running() = standing;
  handover_.tell(0, std::move(event));
}

// The monitor has room for only a few commands, however many agents come and go while QEMU hangs.
void VmLoop::ping_qemu(const vm::Command& ping) {
  if (std::exchange(pinging_qemu_, true)) return;
  const auto on_return = [this, ping](const nlohmann::json&) {
    pinging_qemu_ = false;
    handover_.on_command(ping);
  };
  machine_->halts().read_firmware_log(machine_->monitor());
  machine_->monitor().post({.name = "query-status", .on_return = on_return});
}

void VmLoop::inspect() {
  inspection_.emplace(machine_->images(), NameCheck::Purpose::kInspection);
  inspected_images_.reset();
  if (std::exchange(asking_about_caches_, true)) return;
  ask_about_scsi_caches(machine_->disks(), machine_->monitor(), [this](const std::string& trouble) {
    asking_about_caches_ = false;
    cache_trouble_ = trouble;
  });
}

// It makes the checks that each attempt makes, and those of a boot. Trouble with no remedy is the storage's, and may
// pass. What prevents a start is said even if QEMU hangs, since that is when a guest is restarted.
void VmLoop::answer_inspection() {
  if (inspection_) inspected_images_ = inspection_->take_result();
  if (!inspected_images_) return;
  inspection_.reset();
  if (asking_about_caches_ && !inspected_images_->prevents_start) return;
  const NameCheck::Result images = *std::exchange(inspected_images_, std::nullopt);
  std::optional<Sender::Obstacle> obstacle = sender_->lasting_obstacle();
  if (!obstacle && !cache_trouble_.empty()) obstacle = {cache_trouble_, kRemedyForScsiCache};
  if (images.prevents_start || (!obstacle && !images.remedy.empty()))
    obstacle = {images.trouble, images.remedy, images.prevents_start};
  vm::Event event;
  event.set_inspected(obstacle ? obstacle->trouble : "");
  event.set_remedy(obstacle ? obstacle->remedy : "");
  event.set_rejected(obstacle && !obstacle->prevents_start);
  event.set_vfio_stop_us(to_us(machine_->bank().least_time_to_stop()));
  event.set_vfio_start_us(to_us(machine_->bank().time_to_start()));
  agent_.tell(event);
}

void VmLoop::tell_mark() {
  const std::optional<uint64_t> mark = mark_->take_result();
  if (!mark) return;
  vm::Event event;
  event.set_mark_raised(*mark);
  agent_.tell(event);
}

void VmLoop::answer_console() {
  for (vm::ConsoleCall& answer : machine_->console().take_answers()) {
    vm::Event event;
    *event.mutable_console() = std::move(answer);
    agent_.tell(event);
  }
}

// Its host may have claimed the guest already. Without this word the source could then not resume.
void VmLoop::tell_never_ran() {
  vm::Event event;
  event.set_attempt(sender_ ? handover_.standing().arrived_by() : handover_.attempt());
  *event.mutable_never_ran() = handover_.standing();
  event.mutable_never_ran()->set_arrived_by(event.attempt());
  tell_until_killed(event);
}

void VmLoop::on_power_button(bool pressed) {
  machine_->keep_pressing_power_button(pressed);
  may_obey_until_ = pressed ? kNever : std::min(may_obey_until_, now() + hypervisor::kLongestShutdown);
}

// If the process just exited, the next agent would take that for a crash, and boot the guest again.
void VmLoop::tell_powered_off() {
  vm::Event event;
  *event.mutable_powered_off() = handover_.standing();
  event.mutable_powered_off()->set_obeyed_button(now() < may_obey_until_);
  note_power_off(arguments_, event.powered_off());
  tell_until_killed(event);
}

// An agent kills the process once the shared storage has the news. The handover is not used again.
void VmLoop::tell_until_killed(const vm::Event& event) {
  machine_.reset();
  devices_.reset();
  set_haste(Haste::kShortTurns);
  do {
    agent_.tell(event);
  } while (await_agent());
}

// Until a new one has come. False if the process is told to die instead.
bool VmLoop::await_agent() {
  for (;;) {
    agent_.flush();
    agent_.watch(poller_);
    poller_.wait();
    agent_.on_wake(poller_);
    if (agent_.take_successor()) return true;
    for (vm::Command command; agent_.take(command);) {
      if (command.has_die()) return false;
    }
    agent_.take_loss();
  }
}

void VmLoop::tell_agent(vm::Event event) {
  if (event.has_running()) event.mutable_running()->set_has_console(true);
  if (event.has_found()) event.mutable_found()->set_has_console(true);
  if (event.has_pong() && machine_) event.set_network_trouble(machine_->network_trouble());
  if (event.has_pong() && sender_) *event.mutable_halt() = machine_->halts().halt(now());
  if (event.has_precopying()) return agent_.share(std::move(event), shared(), sender_->guest_layout());
  if (event.has_receiving()) return agent_.share(std::move(event), shared(), receiver_->guest_layout());
  agent_.tell(event);
}

void VmLoop::make_machine(const v1::VmSpec& spec, uint64_t epoch, Bytes promised, bool incoming) {
  check_spec(spec, arguments_);
  // Linux would grant what it does not have, and later kill some guest for it.
  const hypervisor::AvailableMemory available = hypervisor::available_memory();
  available.require_of_machine(hypervisor::state_size(spec), promised);
  available.require_of_cgroup(hypervisor::state_size(spec), promised);
  if (spec.devices().empty()) {
    own_window_ = std::make_unique<hypervisor::SharedLayout>(only_windows(spec));
  } else {
    device_port_ = std::make_unique<DevicePort>();
  }
  machine_ = std::make_unique<Machine>(arguments_, spec, epoch, device_port_ ? device_port_->far_end() : -1, incoming);
  claim_watch_.keep_storage_open();
  if (!spec.qemu().disks().empty()) mark_.emplace(arguments_.image_dir);
  if (device_port_) devices_ = make_devices_(spec, epoch);
}

void VmLoop::make_senders() {
  sender_ = std::make_unique<Sender>(*machine_, shared());
  if (devices_) whole_sender_ = std::make_unique<WholeSender>(*sender_, devices_->sender());
  if (!has_vfio_streams()) return;
  vfio_sender_ = std::make_unique<vfio::Sender>(machine_->bank(), shared());
  whole_sender_ = std::make_unique<WholeSender>(*sender_, *vfio_sender_);
}

handover::Sender& VmLoop::sender() {
  if (whole_sender_) return *whole_sender_;
  return *sender_;
}

std::string VmLoop::boot(const vm::Start& start, Bytes promised) {
  std::string from = start.first_boot() ? "boot" : "restart";
  make_machine(start.spec(), start.epoch(), promised, /*incoming=*/false);
  if (devices_) devices_->boot();
  machine_->start(from);
  make_senders();
  return from;
}

handover::Receiver& VmLoop::receive(uint64_t attempt, const vm::Receive& receive, Bytes promised) {
  make_machine(receive.spec(), receive.epoch(), promised, /*incoming=*/true);
  receiver_ = std::make_unique<Receiver>(*machine_, shared(), receive.takes_guest_pages());
  if (has_vfio_streams()) {
    vfio_receiver_ = std::make_unique<vfio::Receiver>(machine_->bank(), shared(),
                                                      [this] { return machine_->migration() == "completed"; });
    receiver_->hold_devices_until([this] { return vfio_receiver_->have_loaded_all(); });
  }
  if (!devices_ && !vfio_receiver_) return *receiver_;
  handover::Receiver& devices = devices_ ? devices_->receive(attempt) : *vfio_receiver_;
  whole_receiver_ = std::make_unique<WholeReceiver>(*receiver_, devices, stream_number(shared()));
  return *whole_receiver_;
}

void VmLoop::arrive(uint64_t /*attempt*/) {
  whole_receiver_.reset();
  vfio_receiver_.reset();
  receiver_.reset();
  machine_->start("migration");
  if (devices_) devices_->arrive();
  make_senders();
  if (own_window_) release_window_at_ = now() + kKeepWindowFor;
}

bool VmLoop::starting() const {
  if (receiver_) return !machine_->monitor().idle();
  // A QEMU that hangs as it resumes is like one that hangs a moment later. The agent must hear of that.
  if (!machine_ || (machine_->has_run() && (machine_->hangs() || !machine_->bank().hung().empty()))) return false;
  return machine_->should_run() && !machine_->running() && !machine_->halts().waits_for_room(now());
}

}  // namespace baton::qemu
