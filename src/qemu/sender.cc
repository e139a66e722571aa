// Takes QEMU's stream from a socket, as far as the agent asks.
#include "qemu/sender.h"

#include <sys/socket.h>

#include "hypervisor/backends.h"
#include "hypervisor/ipc/channel.h"
#include "hypervisor/shape.h"
#include "qemu/machine/command_line.h"

namespace baton::qemu {
namespace {

constexpr Duration kLookWhileParking = 200us;
// The watchdog gets its turn between two of these, and the agent sends one while the next is read.
constexpr size_t kLargestRead = 1 << 20;
// Pages of zeros fill a read slowly.
constexpr Duration kLongestRead = 3ms;
constexpr Duration kCountEvery = 100ms;
// A long round has a scan this often, so that it can pass over hot pages, and the agent can see whether it gains. Each
// costs the guest a fault for every page that it then writes, so those of a large guest are further apart.
constexpr Duration kScanEvery = 1s;
constexpr int kRestsForEachScan = 20;
// A QEMU that writes more than this beside the guest's memory is kept waiting until the agent has read it.
constexpr size_t kMostUnread = 64 << 20;
// About what the vCPUs and the emulated devices come to.
constexpr Bytes kMachineState = 384_KiB;
// QEMU's message MIG_RP_MSG_SHUT, by which a destination says that it has loaded everything. Baton checks that by the
// digest instead, so QEMU is told here, and no return path crosses the network.
constexpr std::array<uint8_t, 8> kLoaded{0, 1, 0, 4, 0, 0, 0, 0};

// QEMU would otherwise fetch them from KVM after it has last read the dirty log. If a vCPU's thread is preempted as it
// does, KVM notes that in the guest's record of stolen time. That write is harmless to lose, but fails a comparison, as
// it does the digest if it comes between the hashing of that page and its sending.
void fetch_registers(Monitor& monitor) {
  monitor.post({.name = "human-monitor-command",
                .arguments = {{"command-line", "info registers -a"}},
                .on_error = [](const std::string&) {}});
}

}  // namespace

void Sender::watch(hypervisor::Poller& poller) const {
  const Time now = Time::clock::now();
  if (name_check_) name_check_->watch(poller);
  if (mode_ == Mode::kParking && !pages_) poller.wake_by(now + kLookWhileParking);
  const bool takes_all = mode_ == Mode::kSaving || mode_ == Mode::kClosing;
  if (pages_) {
    pages_->watch(poller);
    if (socket_ && (takes_all || pages_->stream().size() < kMostUnread)) poller.watch(socket_.get());
    if (mode_ == Mode::kPrecopy && !pausing_) poller.wake_by(scan_at_);
    if (read_ && mode_ != Mode::kSaving) poller.wake_by(read_->answer_by);
  } else {
    if ((takes_all && socket_) || (read_ && may_receive())) poller.watch(socket_.get());
    if (read_ && stream_->offset() > read_->began_at) poller.wake_by(read_->answer_by);
  }
  if (mode_ == Mode::kSaving && memory_digest_.under_way()) poller.wake_by(now);
  // Only a QEMU that has been asked something can be found silent.
  if ((read_ || query_waits_) && mode_ != Mode::kSaving && machine_.monitor().idle())
    poller.wake_by(counted_at_ + kCountEvery);
}

void Sender::on_wake() {
  if (std::optional<NameCheck::Result> result = name_check_ ? name_check_->take_result() : std::nullopt) {
    images_ = *std::move(result);
    name_check_.reset();
  }
  if (mode_ == Mode::kSaving) continue_switchover();
  if (pages_) follow_pages();
  if (mode_ == Mode::kSaving && awaits_last_writes_ && has_marked_last_writes()) {
    awaits_last_writes_ = false;
    report();
  }
  if (mode_ == Mode::kParking && (is_parked() || !machine_.running())) mode_ = Mode::kPrecopy;
  if (mode_ == Mode::kSaving && !pages_) receive_unasked();
  if (read_) serve_read();
  // No pause can come before the first pass over the memory has been sent, so until then the guest's disks are left
  // alone. The agent's first query follows its first round.
  const bool is_sent_once = pages_ ? was_queried_ : machine_.passes() > 1;
  machine_.flusher().set_wanted(mode_ == Mode::kPrecopy && !pausing_ && machine_.running() && is_sent_once);
  if (!pausing_ && machine_.running()) {
    for (Nic& nic : machine_.nics()) nic.close_recorder();
  }
  if (mode_ != Mode::kClosing) return;
  receive_unasked();
  saved_ = {};
  if (has_begun_ && std::exchange(owes_cancel_, false)) machine_.monitor().post({.name = "migrate_cancel"});
  if (!machine_.has_migration_ended()) return;
  machine_.shim().withdraw();
  if (!socket_ && machine_.has_cleaned_up()) mode_ = Mode::kIdle;
}

void Sender::follow_pages() {
  static std::array<std::byte, kLargestRead> bytes;
  const Time now = Time::clock::now();
  if (!pages_trouble_.empty()) return;
  if (mode_ == Mode::kPrecopy && !pausing_ && now >= scan_at_) scan();
  try {
    if (mode_ == Mode::kSaving || pages_->stream().size() < kMostUnread) {
      pages_->add(std::span(bytes).first(receive(bytes)));
    }
    if (!socket_ && mode_ == Mode::kSaving && machine_.migration() == "completed" && !pages_->is_between_frames()) {
      throw GarbledFrame("the last frame is incomplete");
    }
    pages_->on_wake(machine_.passes(), /*may_go_on=*/mode_ == Mode::kPrecopy && !pausing_ && machine_.running());
  } catch (const GarbledFrame& error) {
    can_name_pages_ = false;
    pages_trouble_ = std::string("QEMU's list of dirty pages cannot be followed, since ") + error.what() +
                     "; the next attempt will take the guest's memory from QEMU itself";
  } catch (const std::system_error& error) {
    pages_trouble_ = error.what();
  }
  if (scan_began_ && !pages_->is_scanning()) on_scanned();
  const bool waits_for_qemu = (read_ || query_waits_) && mode_ != Mode::kSaving;
  if (waits_for_qemu && now >= counted_at_ + kCountEvery && machine_.monitor().idle()) count();
}

// QEMU reads its logs again only once it has named nearly all that they had.
bool Sender::has_marked_last_writes() const {
  return (continued_ || machine_.passes() >= passes_before_saving_ + 2) && !pages_->is_scanning();
}

void Sender::scan() {
  pages_->scan(machine_.passes());
  scan_began_ = scan_began_.value_or(Time::clock::now());
  scan_at_ = kNever;
}

void Sender::on_scanned() {
  const Time now = Time::clock::now();
  const bool was_first = pages_->named() <= machine_.memory()->size();
  const Duration took = now - *std::exchange(scan_began_, std::nullopt);
  scan_at_ = now + std::max(kScanEvery, was_first ? took : kRestsForEachScan * took);
  dirty_.on_counters({.sent = pages_->named(), .pass_began = machine_.pass_began()});
  if (std::exchange(query_waits_, false)) report();
}

// The guest runs on while a pause waits for a flush that is under way.
bool Sender::busy() const {
  return !machine_.monitor().idle() || read_ || query_waits_ || name_check_ || mode_ == Mode::kParking ||
         mode_ == Mode::kClosing || (pausing_ && machine_.flusher().is_flushing());
}

// The attempt in which QEMU falls silent is tried again. If it is still silent then, the migration ends as for any
// device.
std::vector<uint32_t> Sender::hung() const {
  if (stream_ || !machine_.hangs()) return {};
  return {stream_number(shared_)};
}

std::optional<Sender::Obstacle> Sender::lasting_obstacle() const {
  // It could not be opened again, so a pause could be neither finished nor undone.
  if (machine_.has_corrupt_disk()) {
    return Obstacle{"QEMU has found one of the guest's disks to be corrupt",
                    "stop the guest, and repair the image with qemu-img check", /*prevents_start=*/true};
  }
  if (std::string refusal = vfio_refusal(); !refusal.empty())
    return Obstacle{std::move(refusal), "stop the guest, and move it then"};
  if (!machine_.syncs().owes_error()) return std::nullopt;
  return Obstacle{"the storage failed to flush a disk, and the guest has yet to hear of it",
                  "check the storage; the guest can move once its next sync of that disk has failed, or for a SCSI "
                  "disk or UEFI's variables, once it is stopped and started"};
}

std::string Sender::trouble() const {
  if (machine_.hangs()) return "QEMU has not answered for " + baton::to_string(hypervisor::kLongestSilenceOfQemu);
  if (mode_ == Mode::kIdle || mode_ == Mode::kClosing) return "";
  if (std::optional<Obstacle> obstacle = lasting_obstacle()) return obstacle->trouble;
  if (machine_.halts().waits_for_room(Time::clock::now())) return "the guest is paused, since its storage is full";
  if (machine_.flusher().keeps_failing()) return "QEMU cannot flush the guest's disks";
  if (pausing_ && machine_.flusher().is_overdue(Time::clock::now())) return "a flush of the guest's disks does not end";
  if (std::string unsent = unsent_.trouble(); !unsent.empty()) return unsent;
  if (!images_.trouble.empty()) return images_.trouble;
  if (!pages_trouble_.empty()) return pages_trouble_;
  if (!machine_.throttle().trouble().empty()) return machine_.throttle().trouble();
  if (machine_.migration() == "failed") return "QEMU's migration failed: " + machine_.last_error();
  // It was read during the pause, or the kernel would not say that it was not parked.
  const bool went_ahead = machine_.migration() == "pre-switchover" && machine_.should_run();
  return went_ahead ? "QEMU had begun its switchover, so the pause could be undone only by starting again" : "";
}

// Only a stream that goes apart from the memory can be held back until the devices have loaded theirs.
std::string Sender::vfio_refusal() const {
  if (machine_.bank().size() == 0) return machine_.vfio_refusal();
  return stream_ && !pages_ ? "VFIO devices cannot move while the guest's memory has to go in QEMU's stream" : "";
}

std::string Sender::remedy() const {
  if (std::optional<Obstacle> obstacle = lasting_obstacle()) return obstacle->remedy;
  if (machine_.halts().waits_for_room(Time::clock::now())) return "";
  if (machine_.flusher().keeps_failing())
    return "check the storage, and stop and start the guest if its own syncs keep failing";
  if (!unsent_.remedy().empty()) return unsent_.remedy();
  return images_.remedy;
}

void Sender::open(uint64_t attempt, const vm::BeginPrecopy& begin) {
  machine_.history().on_attempt(attempt, begin);
  destination_takes_pages_ = begin.takes_guest_pages();
}

void Sender::start_streams() {
  Machine::require_threads_to_migrate();
  images_ = {};
  name_check_.emplace(machine_.images(), NameCheck::Purpose::kAttempt);
  unsent_.on_attempt();
  stream_.emplace(shared_);
  // The destination begins once the source has ended, and is taken to be as fast.
  time_to_compare_ = 2 * MemoryDigest::time_for(machine_.memory_to_compare(), machine_.spec().memory_bytes());
  machine_.halts().read_firmware_log(machine_.monitor());
  if (destination_takes_pages_ && can_name_pages_ && machine_.shim().is_loaded()) {
    start_naming_pages();
  } else {
    Descriptor far_end;
    std::tie(socket_, far_end) = hypervisor::socket_pair();
    if (std::string_view(machine_.accelerator()) == kEmulation)
      missed_writes_.emplace(machine_.memory(), memory_block_of(machine_.spec().qemu()));
    machine_.on_memory_in_stream();
    machine_.migrate("migrate", far_end);
  }
  has_begun_ = !pages_;
  mode_ = Mode::kPrecopy;
  has_fetched_registers_ = continued_ = false;
  round_ends_at_.reset();
  memory_digest_ = {};
  // The firmware and each page's header come on top.
  dirty_ = DirtyEstimate(Bytes{machine_.spec().memory_bytes()} * 101 / 100 + 1_MiB);
  machine_.flusher().reset();
  // The first status gives the least that any pause will take.
  report().set_stop_us(to_us(time_to_load()));
}

void Sender::start_naming_pages() {
  // Any offer is left over from an attempt that failed here.
  machine_.shim().withdraw();
  ShimLink::Sockets sockets = machine_.shim().offer();
  pages_.emplace(machine_.memory(), memory_block_of(machine_.spec().qemu()), std::move(sockets.permits),
                 std::string_view(machine_.accelerator()) == kEmulation);
  socket_ = std::move(sockets.frames);
  machine_.migrate_naming_pages();
  was_queried_ = false;
  scan();
}

void Sender::close() {
  machine_.flusher().set_wanted(false);
  machine_.flusher().reset();
  images_ = {};
  name_check_.reset();
  read_.reset();
  query_waits_ = false;
  if (mode_ != Mode::kIdle && mode_ != Mode::kClosing) {
    mode_ = Mode::kClosing;
    stream_.reset();
    owes_cancel_ = !has_begun_;
    if (has_begun_) machine_.monitor().post({.name = "migrate_cancel"});
  }
  resume();
  // After `cont` has been asked for, since this waits for the threads that hash.
  pages_.reset();
  missed_writes_.reset();
  pages_trouble_.clear();
  scan_began_.reset();
}

// Every way out of a pause comes through here, unless the guest leaves.
void Sender::resume() {
  pausing_ = awaits_last_writes_ = false;
  for (Nic& nic : machine_.nics()) nic.stop_recording();
  machine_.resume();
}

void Sender::query() {
  round_ends_at_.reset();
  if (!pages_ || !machine_.should_run()) return count([this] { report(); });
  was_queried_ = query_waits_ = true;
  scan();
  follow_pages();
}

void Sender::count(std::function<void()> then) {
  counted_at_ = Time::clock::now();
  const auto on_return = [this, then = std::move(then)](const nlohmann::json& info) {
    if (!stream_) return;
    if (!pages_ && info.contains("ram") && machine_.passes() > 0) {
      const nlohmann::json& ram = info["ram"];
      const uint64_t pages = ram.at("normal").get<uint64_t>() + ram.at("duplicate").get<uint64_t>();
      dirty_.on_counters(
          {hypervisor::kPage * pages, Bytes{ram.at("remaining").get<uint64_t>()}, machine_.pass_began()});
    }
    if (then) then();
  };
  machine_.monitor().post({.name = "query-migrate", .on_return = on_return});
}

void Sender::throttle(uint32_t percent) {
  if (percent == machine_.throttle().percent()) return;
  machine_.throttle().set(percent);
  machine_.history().on_throttle(percent);
}

void Sender::suspend() {
  machine_.on_may_run_elsewhere();
  machine_.stop();
}

void Sender::on_gave_up(Time at) {
  machine_.on_may_run_elsewhere();
  machine_.history().on_gave_up(at);
}

void Sender::prepare_to_stop() {
  if (read_) answer_read();
  pausing_ = true;
  machine_.flusher().set_wanted(false);
  for (Nic& nic : machine_.nics()) nic.open_recorder();
  if (!is_parked()) mode_ = Mode::kParking;
}

Time Sender::stop() {
  const Time asked_at = Time::clock::now();
  machine_.stop();
  awaits_last_writes_ = pages_.has_value();
  report();
  return asked_at;
}

void Sender::read(const vm::Read& read) {
  for (const vm::Read::Device& request : read.devices()) {
    if (request.device() != stream_number(shared_)) continue;
    if (read_) answer_read();
    read_ = {.limit = request.limit(), .began_at = stream_->offset(), .answer_by = Time::clock::now() + kLongestRead};
    // None of the stream is initial state. And until stop-copy, a guest that is stopped must stay parked.
    if (request.initial_only() || (mode_ != Mode::kSaving && !machine_.should_run())) return answer_read();
    // QEMU first ends the pass in which it was parked. Only the next has what the guest has written since.
    if (!round_ends_at_) round_ends_at_ = machine_.passes() + 2;
    serve_read();
  }
}

void Sender::serve_read() {
  const uint64_t limit = std::min(read_->limit, read_->began_at + kLargestRead);
  if (mode_ == Mode::kSaving) {
    fill_window(limit);
    const bool has_some = stream_->offset() > read_->began_at;
    return has_some || stream_->offset() >= limit || has_qemu_ended() ? answer_read() : void();
  }
  if (pages_) return serve_read_beside_pages(limit);

  for (size_t length = 1; length > 0 && may_receive(); stream_->advance(length)) {
    const std::span<std::byte> room = stream_->next(limit);
    length = receive(room);
    stream_->hash(room.first(length));
    if (missed_writes_) follow_stream(room.first(length));
  }
  const Time now = Time::clock::now();
  const bool has_some = stream_->offset() > read_->began_at;
  const bool is_full = stream_->offset() >= limit;
  if (now >= counted_at_ + kCountEvery && machine_.monitor().idle()) count();
  const bool round_is_over = machine_.passes() >= round_ends_at_.value_or(0);
  if (!round_is_over && !is_full && !(has_some && now >= read_->answer_by)) return;
  answer_read();
  if (!round_is_over) return;
  // This ends the agent's round. It asks what is really left before it decides anything.
  statuses_.mutable_devices()->rbegin()->set_dirty_bytes(0);
  round_ends_at_.reset();
}

// The agent's first round lasts for as long as the stream grows, and takes in the pages that have been found at each
// answer. So during the first scan every read is answered soon, and with something.
void Sender::serve_read_beside_pages(uint64_t limit) {
  if (pages_->is_first_scan() && Time::clock::now() < read_->answer_by) return;
  pages_->tell_huge_pages();
  fill_window(limit);
  answer_read();
  // This ends the stream's part in the agent's round.
  if (!pages_->is_first_scan() && pages_->stream().size() == 0)
    statuses_.mutable_devices()->rbegin()->set_dirty_bytes(0);
}

void Sender::answer_read() {
  read_.reset();
  report().set_read(true);
}

size_t Sender::receive(std::span<std::byte> into) {
  if (!socket_ || into.empty()) return 0;
  const ssize_t length = ::recv(socket_.get(), into.data(), into.size(), MSG_DONTWAIT);
  if (length == 0 || (length < 0 && errno != EAGAIN)) socket_ = {};
  if (length <= 0) return 0;
  has_begun_ = true;
  if (!pages_) dirty_.on_read(Bytes{static_cast<uint64_t>(length)}, Time::clock::now());
  return length;
}

void Sender::receive_unasked() {
  static std::array<std::byte, kLargestRead> bytes;
  const std::span<const std::byte> received = std::span(bytes).first(receive(bytes));
  missed_writes_ ? follow_stream(received) : saved_.add(received);
}

void Sender::follow_stream(std::span<const std::byte> bytes) try {
  mode_ == Mode::kSaving ? missed_writes_->pass_on(bytes, saved_) : missed_writes_->follow(bytes);
} catch (const std::runtime_error& error) {
  missed_writes_.reset();
  pages_trouble_ = std::string("QEMU's stream cannot be checked for writes that its emulator missed: ") + error.what();
}

void Sender::fill_window(uint64_t limit) {
  const size_t length = std::min<uint64_t>(unread().size(), limit - std::min(limit, stream_->offset()));
  stream_->append(unread().bytes().first(length));
  unread().drop(length);
}

void Sender::save() {
  machine_.history().on_switchover();
  unsent_.on_switchover();
  if (pages_) pages_->begin_stop_copy();
  mode_ = Mode::kSaving;
  passes_before_saving_ = machine_.passes();
  on_wake();
}

// Until its VFIO devices have stopped, they may write to the guest's memory and raise interrupts.
void Sender::continue_switchover() {
  if (!machine_.bank().is_at(vfio::Activity::kStopped)) return;
  if (!std::exchange(has_fetched_registers_, true) &&
      (machine_.memory_to_compare() >= 0 || (pages_ && std::string_view(machine_.accelerator()) == kKvm))) {
    fetch_registers(machine_.monitor());
  }
  if (continued_ || machine_.migration() != "pre-switchover" || machine_.is_stopping()) return;
  continued_ = true;
  machine_.continue_migration();
  ::send(socket_.get(), kLoaded.data(), kLoaded.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

std::optional<vm::Stopped> Sender::saved() {
  if (!has_qemu_ended() || !pages_trouble_.empty() || machine_.migration() != "completed") return std::nullopt;
  if (!unsent_.trouble().empty()) return std::nullopt;
  const std::optional<uint64_t> memory =
      memory_digest_.advance(machine_.memory_to_compare(), machine_.spec().memory_bytes());
  if (!memory) return std::nullopt;
  vm::Stopped stopped;
  const uint64_t pages_digest = pages_ ? pages_->digest() : 0;
  Stream whole = stream_.value();
  whole.hash(unread().bytes());
  *stopped.mutable_seal() = whole.seal(*memory ^ pages_digest);
  machine_.history().on_saved(stopped.seal().digest());
  vm::QemuHandover handover;
  handover.set_accelerator(machine_.accelerator());
  handover.set_step(machine_.history().step());
  *handover.mutable_halt() = machine_.halts().halt(Time::clock::now());
  *handover.mutable_images() = images_.identities;
  handover.set_pages_digest(pages_digest);
  *handover.mutable_console() = machine_.console().save();
  if (machine_.memory_to_compare() >= 0) {
    *handover.mutable_memory() = memory_digest_.summary();
    handover.mutable_memory()->set_stream_digest(whole.digest());
  }
  const Levels needed = machine_.levels_needed();
  handover.mutable_levels()->insert(needed.begin(), needed.end());
  stopped.set_machine_state(handover.SerializeAsString());
  return stopped;
}

Duration Sender::time_to_load() const {
  const bool emulated = std::string_view(machine_.accelerator()) == kEmulation;
  return qemu::time_to_load(machine_.spec().qemu(), emulated) + time_to_compare_ + machine_.bank().time_to_stop() +
         (missed_writes_ ? missed_writes_->time_to_compare() : 0s);
}

vm::DeviceStatus& Sender::report() {
  vm::DeviceStatus& status = *statuses_.add_devices();
  status.set_device(stream_number(shared_));
  status.set_offset(stream_->offset());
  status.set_awaits_last_writes(awaits_last_writes_);
  const Bytes known = Bytes{unread().size()} + (pages_ ? pages_->unmarked() : Bytes{});
  if (mode_ == Mode::kSaving) {
    status.set_dirty_bytes(known.count());
    status.set_ended(has_qemu_ended() && unread().size() == 0);
  } else {
    const bool is_all_known = pages_ && pages_->is_first_scan();
    const Bytes unseen = is_all_known ? Bytes{} : dirty_.at(Time::clock::now(), machine_.pass_began());
    status.set_dirty_bytes(std::max<uint64_t>((known + unseen).count(), 1));
    status.set_stop_copy_bytes((kMachineState + machine_.console().size()).count());
    status.set_stop_us(to_us(machine_.flusher().expected(Time::clock::now()) + time_to_load()));
    status.set_resume_us(to_us(time_to_start_queues(machine_.spec().qemu()) + machine_.bank().time_to_start()));
  }
  return status;
}

}  // namespace baton::qemu
