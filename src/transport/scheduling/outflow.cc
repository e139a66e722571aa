// Chunks may take any channel. A device's carry their offset. A page is sent once a round, and a round begins only
// when the last one's pages have landed, so an old copy of a page can never pass a newer one. A chunk that
// was lost with its link counts as in flight until it has been sent again and has landed.
#include "transport/scheduling/outflow.h"

#include "hypervisor/peer_messages.h"
#include "hypervisor/shape.h"

namespace baton::transport {

namespace {

// No device takes long over less bulk state than this.
constexpr Bytes kWorthTiming = 1_MiB;

}  // namespace

Outflow::Outflow(const v1::VmSpec& spec, Bytes largest_device_window, hypervisor::DirtyLog& memory) : memory_(memory) {
  const v1::DeviceGroup* previous = nullptr;
  for (const v1::DeviceGroup* group : hypervisor::devices_of(spec)) {
    const bool first_of_group = std::exchange(previous, group) != group;
    // QEMU does not say how long it takes to load.
    const bool is_timed = group != &hypervisor::machine_stream() && Bytes{group->state_bytes()} >= kWorthTiming;
    streams_.push_back({.window = hypervisor::window_size(*group, largest_device_window),
                        .first_initial = Bytes{group->initial_bytes()},
                        .scout = first_of_group || !group->can_regrow(),
                        .owes_sample = first_of_group && is_timed});
  }
}

void Outflow::on_demand(const migration::Demand& demand) {
  const bool changed = demand.round != demand_.round || demand.to_the_end != demand_.to_the_end;
  demand_ = demand;
  if (changed) refresh();
}

void Outflow::on_devices(const vm::Devices& devices) {
  for (const vm::DeviceStatus& status : devices.devices()) on_status(status);
  memory_.take_in_found();
  refresh();
}

void Outflow::on_status(const vm::DeviceStatus& status) {
  Stream& stream = streams_.at(status.device());
  const bool grew = std::exchange(stream.read, status.offset()) != status.offset();
  const bool believable = migration::is_believable(status);
  if (stream.initial_pending && grew) stream.initial_end = stream.read;
  stream.ended = status.ended();
  unread_ -= stream.unread;
  stream.unread = believable ? Bytes{status.initial_bytes() + status.dirty_bytes()} : Bytes{};
  unread_ += stream.unread;
  // A VFIO device's spec gives no size.
  if (believable && !stream.first_copy_end && stream.first_initial.none())
    stream.first_initial = Bytes{status.initial_bytes()};
  if (believable && !stream.first_copy_end) stream.first_copy_end = stream.read + stream.unread.count();
  stream.initial_pending = believable && status.initial_bytes() > 0;
  stream.unread_initial = believable ? Bytes{status.initial_bytes()} : Bytes{};
  regrew_ |= believable && status.regrew();
  if (believable && status.regrew()) stream.latest_initial = Bytes{status.initial_bytes()};
  if (believable && !stream.initial_pending && !stream.first_batch_end) stream.first_batch_end = stream.read;
  if (!status.read()) return;
  if (stream.reading) --reads_out_;
  unanswered_since_.reset();
  read_is_overdue_ = false;

  // Estimates can be too high. A device that had room and gave nothing is not asked again until it says more.
  if (!grew && !status.regrew()) stream.initial_pending = false;
  if (std::exchange(stream.reading, std::nullopt) != Scope::kDevices) return;
  if (!stream.round_end) stream.round_end = stream.read + stream.unread.count();
  if (grew && !stream.unread.none() && stream.read < *stream.round_end) return;
  stream.in_round = false;
  stream.round_end = stream.read;
}

void Outflow::on_loading(const peer::Loading& loading) {
  for (const peer::Loading::Device& device : loading.devices()) {
    if (device.device() >= streams_.size()) continue;
    Stream& stream = streams_[device.device()];
    stream.taken = std::clamp(device.taken(), stream.taken, stream.sent);
    stream.loaded = std::max(stream.loaded, device.loaded());
  }
  refresh();
}

bool Outflow::on_resumed(const peer::Resumed& resumed) {
  const auto landed = unconfirmed_.on_resumed(resumed);
  if (!landed) return false;
  for (const peer::Chunk& chunk : *landed) count_as_landed(chunk);
  refresh();
  return true;
}

void Outflow::count_as_landed(const peer::Chunk& chunk) {
  arrived_ += Bytes{chunk.bytes()};
  saved_ += Bytes{chunk.bytes() - wire_bytes(chunk)};
  in_flight_ -= Bytes{chunk.bytes()};
  if (chunk.has_device()) {
    streams_[chunk.device()].landed += chunk.bytes();
  } else if (--memory_in_flight_ == 0 && (round_ < demand_.round || demand_.to_the_end)) {
    refresh();
  }
}

void Outflow::release_devices() {
  if (std::exchange(devices_held_, false)) refresh();
}

void Outflow::watch_for_flood() {
  constexpr uint64_t kTimesOver = 4;
  constexpr uint64_t kTimesOverInAll = 16;
  Bytes once;
  bool behind = false;
  for (const Stream& stream : streams_) {
    once += std::max({stream.first_initial, stream.latest_initial, stream.window});
    behind |= stream.initial_pending || stream.sent < stream.initial_end;
  }
  // Memory does not count, since initial state may be kept waiting until most of that has gone.
  if (!behind) {
    initial_when_caught_up_ = initial_sent_;
    losing_ground_.on_caught_up();
  }
  flooding_ = initial_sent_ - initial_when_caught_up_ > once * kTimesOver || initial_sent_ > once * kTimesOverInAll;
}

void Outflow::watch_regrowths(Time now) {
  if (std::exchange(regrew_, false)) {
    Bytes pending;
    for (const Stream& stream : streams_)
      pending += stream.unread_initial + (Bytes{stream.initial_end} - Bytes{stream.sent});
    // While its devices wait for its memory, that is what it gains.
    if (!devices_held_) losing_ground_.on_regrowth(now, pending);
  }
  gains_nothing_ = losing_ground_.yields(now);
}

void Outflow::refresh() {
  watch_for_flood();
  if (round_ < demand_.round && memory_in_flight_ == 0) {
    if (round_ > 0) memory_.begin_round();
    round_ = demand_.round;
    dirtied_at_ = {};
    for (Stream& stream : streams_) {
      stream.in_round = true;
      stream.round_end.reset();
    }
  }
  // A real guest's last pages are named only once stop-copy has begun, and need not wait for its stream to end. After
  // that only the source may begin a round, since it may have sent `Finish`.
  const bool is_saving = demand_.to_the_end && !std::ranges::all_of(streams_, &Stream::ended);
  if (is_saving && memory_in_flight_ == 0 && memory_.round_left().none() && !memory_.dirtied().none())
    memory_.begin_round();
  longest_stream_left_ = {};
  for (const Stream& stream : streams_)
    longest_stream_left_ = std::max(longest_stream_left_, stream.unread + Bytes{stream.read - stream.sent});
  for (const Scope scope : {Scope::kScouts, Scope::kInitial, Scope::kDevices}) {
    const auto busy = [&](const Stream& stream) {
      return sendable(stream, for_devices(scope)) > 0 || wants_read(stream, for_devices(scope)) ||
             (stream.reading && *stream.reading <= scope && !read_is_overdue_);
    };
    const bool ahead = !ahead_.empty() && ahead_.holds(within(scope));
    work_[static_cast<size_t>(scope)] =
        demand_.round > 0 && (unconfirmed_.has_lost() || ahead || std::ranges::any_of(streams_, busy));
  }
  work_[static_cast<size_t>(Scope::kEverything)] =
      has_work(Scope::kDevices) || (demand_.round > 0 && !memory_left().none());
}

bool Outflow::wants_read(const Stream& stream, Scope scope) const {
  const Bytes room = Bytes{stream.taken} + stream.window - Bytes{stream.read};
  if (stream.reading || room.none()) return false;
  if (scope == Scope::kDevices && demand_.to_the_end) return !stream.ended;
  // Few large reads cost less than many small ones.
  if (room < stream.window / 2) return false;
  if (stream.initial_pending && (scope != Scope::kScouts || (stream.scout && !stream.first_batch_end))) return true;
  return scope == Scope::kDevices ? stream.in_round : stream.sample_is_due();
}

uint64_t Outflow::sendable_end(const Stream& stream, Scope scope) const {
  // Initial state cannot be read while older state fills the window, so that is just as urgent.
  uint64_t end = scope == Scope::kDevices || stream.initial_pending ? stream.read : stream.initial_end;
  if (scope == Scope::kScouts) end = stream.scout ? stream.first_batch_end.value_or(end) : 0;
  return std::max(end, std::min(stream.read, stream.sample_end));
}

uint64_t Outflow::sendable(const Stream& stream, Scope scope) const {
  const uint64_t end = sendable_end(stream, scope);
  return end - std::min(end, stream.sent);
}

CompressionQueue::Filter Outflow::within(Scope scope) const {
  return [this, scope](const peer::Chunk& chunk) {
    if (!chunk.has_device()) return scope == Scope::kEverything;
    return chunk.offset() < sendable_end(streams_[chunk.device()], for_devices(scope));
  };
}

void Outflow::watch_reads(Time now, Duration patience) {
  if (reads_out_ == 0 || read_is_overdue_) return;
  unanswered_since_ = unanswered_since_.value_or(now);
  read_is_overdue_ = now - *unanswered_since_ >= patience;
  if (read_is_overdue_) refresh();
}

bool Outflow::plan_read(Scope scope, vm::Read& read) {
  scope = for_devices(scope);
  for (uint32_t number = 0; number < streams_.size(); ++number) {
    Stream& stream = streams_[number];
    if (!wants_read(stream, scope)) continue;
    const bool bulk = scope == Scope::kDevices && (stream.in_round || demand_.to_the_end);
    stream.reading = bulk ? scope : std::min(scope, Scope::kInitial);
    ++reads_out_;
    vm::Read::Device& device = *read.add_devices();
    device.set_device(number);
    device.set_limit(stream.taken + stream.window.count());
    const bool sample = !bulk && stream.sample_is_due();
    device.set_initial_only(!bulk && !sample);
    if (sample) stream.sample_end = device.limit();
    stream.owes_sample &= !bulk && !sample;
  }
  if (read.devices().empty()) return false;
  refresh();
  return true;
}

void Outflow::compress_ahead(Time now, const VmName& vm, Scope scope, Bytes most, Compressor& compressor) {
  if (!may_compress_ || round_ != 1 || demand_.to_the_end) return;
  while (ahead_.wants_more(within(scope), compressor.depth())) {
    peer::Chunk chunk;
    if (!take_chunk(scope, std::min(most, kLargestCompressedChunk), chunk)) return;
    const bool first_copy = !chunk.has_device() || chunk.offset() < streams_[chunk.device()].first_copy_end;
    ahead_.push(now, vm, std::move(chunk), first_copy ? &compressor : nullptr);
  }
}

std::optional<CompressionQueue::Ready> Outflow::next_chunk(Scope scope, Bytes most, Time wait_if_after) {
  std::optional<CompressionQueue::Ready> next;
  if (unconfirmed_.has_lost()) {
    next = CompressionQueue::Ready{.chunk = unconfirmed_.take_lost()};
  } else {
    if (ahead_.holds(within(scope))) {
      next = ahead_.pop(within(scope), wait_if_after);
    } else if (peer::Chunk chunk; take_chunk(scope, most, chunk)) {
      next = CompressionQueue::Ready{.chunk = std::move(chunk)};
    }
    if (next) in_flight_ += Bytes{next->chunk.bytes()};
  }
  if (!next) return std::nullopt;
  sent_ += Bytes{next->chunk.bytes()};
  refresh();
  return next;
}

// Devices go in turn, and before what memory is left: theirs is the longer way, and the last of memory is the hottest.
bool Outflow::take_chunk(Scope scope, Bytes most, peer::Chunk& chunk) {
  for (size_t tried = 0; tried < streams_.size() && !chunk.has_device(); ++tried) {
    next_stream_ = (next_stream_ + 1) % streams_.size();
    Stream& stream = streams_[next_stream_];
    const uint64_t bytes = std::min(sendable(stream, for_devices(scope)), most.count());
    if (bytes == 0) continue;
    chunk.set_device(static_cast<uint32_t>(next_stream_));
    chunk.set_offset(stream.sent);
    chunk.set_bytes(bytes);
    if (stream.sent < stream.initial_end) initial_sent_ += Bytes{bytes};
    stream.sent += bytes;
  }
  if (!chunk.has_device()) {
    if (scope != Scope::kEverything || memory_.round_left().none()) return false;
    memory_.take(most, chunk);
    if (chunk.bytes() > 0) {
      ++memory_chunks_;
      ++memory_in_flight_;
    }
  }
  begun_ |= scope >= Scope::kDevices;
  // The log has put off all that was left of the round.
  if (chunk.bytes() == 0) refresh();
  return chunk.bytes() > 0;
}

Bytes Outflow::round_left() const {
  return memory_.round_left() + unread_ + ahead_.bytes();
}

bool Outflow::round_sent() const {
  const auto done = [&](const Stream& stream) {
    return demand_.to_the_end ? stream.ended && stream.sent == stream.read : stream.round_sent();
  };
  return round_ > 0 && memory_.round_left().none() && ahead_.empty() && std::ranges::all_of(streams_, done);
}

bool Outflow::first_copy_sent() const {
  const auto done = [](const Stream& stream) {
    return stream.round_sent() || stream.sent >= stream.first_copy_end.value_or(UINT64_MAX);
  };
  return round_ > 1 || (round_ == 1 && memory_left().none() && std::ranges::all_of(streams_, done));
}

void Outflow::sample_writes(Time now, Duration every) {
  if (!sampled_at_) sampled_at_ = now;
  if (now - *sampled_at_ < every || demand_.urgency == migration::Urgency::kPaused) return;
  writes_.bytes += memory_.sample_writes();
  writes_.watched += now - *std::exchange(sampled_at_, now);
}

void Outflow::describe(Time now, Duration tick, migration::Flow& flow) {
  flow.round = round_;
  flow.round_sent = round_sent();
  flow.first_copy_sent = first_copy_sent();
  flow.has_work = has_work(Scope::kEverything);
  flow.read_is_overdue = read_is_overdue_;
  const auto landed = [](const Stream& stream) { return stream.landed >= stream.round_end; };
  flow.round_landed = flow.round_sent && memory_in_flight_ == 0 && std::ranges::all_of(streams_, landed);
  // The count matters only once the round is out, and a hypervisor may have to work for it.
  if (flow.round_sent || dirtied_at_ == Time{} || now - dirtied_at_ >= tick) {
    dirtied_ = memory_.dirtied();
    dirtied_at_ = now;
  }
  flow.memory_left = memory_left() + dirtied_;
  sample_writes(now, 2 * tick);
  flow.writes = writes_;
  flow.sent = sent_;
  flow.arrived = arrived_;
  flow.saved = saved_;
  flow.memory_chunks = memory_chunks_;
}

// A load of initial state may take any time, and says nothing of the device's rate.
void Outflow::report_loads(Time now, cluster::HostHeartbeat::VmReport& report) {
  const std::optional<Time> since = std::exchange(loads_reported_at_, now);
  for (uint32_t number = 0; number < streams_.size(); ++number) {
    Stream& stream = streams_[number];
    const Bytes taken{stream.taken - std::exchange(stream.taken_at_report, stream.taken)};
    const bool backed_up = Bytes{stream.landed} - Bytes{stream.taken} >= stream.window / 4 &&
                           stream.loaded >= stream.initial_end && !stream.initial_pending;
    const auto before =
        std::exchange(stream.backed_up_at_report, backed_up ? std::optional{stream.initial_end} : std::nullopt);
    const Bytes left = stream.unread + Bytes{stream.read - stream.taken};
    if (!since || taken.none() || left < kWorthTiming) continue;
    cluster::HostHeartbeat::DeviceLoad& load = *report.add_device_loads();
    load.set_device(number);
    load.set_bytes_per_s(Rate::of(taken, now - *since).in(1s).count());
    load.set_bytes_taken(stream.taken);
    load.set_bytes_left(left.count());
    load.set_backed_up(backed_up && before == stream.initial_end);
  }
}

}  // namespace baton::transport
