// Chunks may take any channel. A device's carry their offset. A page is sent once a round, and a round begins only
// when the last one's pages have landed, so an old copy of a page can never pass a newer one. A chunk that
// was lost with its link counts as in flight until it has been sent again and has landed.
#include "transport/scheduling/outflow.h"

#include "hypervisor/shape.h"

namespace baton::transport {

Outflow::Outflow(const v1::VmSpec& spec, Bytes largest_device_window, hypervisor::DirtyLog& memory) : memory_(memory) {
  const v1::DeviceGroup* previous = nullptr;
  for (const v1::DeviceGroup* group : hypervisor::devices_of(spec)) {
    const bool first_of_group = std::exchange(previous, group) != group;
    streams_.push_back({.window = hypervisor::window_size(*group, largest_device_window),
                        .first_initial = Bytes{group->initial_bytes()},
                        .scout = first_of_group || !group->can_regrow()});
  }
}

void Outflow::on_demand(const migration::Demand& demand) {
  const bool changed = demand.round != demand_.round || demand.to_the_end != demand_.to_the_end;
  demand_ = demand;
  if (changed) refresh();
}

void Outflow::on_devices(const vm::Devices& devices) {
  for (const vm::DeviceStatus& status : devices.devices()) on_status(status);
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
  in_flight_ -= Bytes{chunk.bytes()};
  if (chunk.has_device()) {
    streams_[chunk.device()].landed += chunk.bytes();
  } else if (--memory_in_flight_ == 0 && round_ < demand_.round) {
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
  longest_stream_left_ = {};
  for (const Stream& stream : streams_)
    longest_stream_left_ = std::max(longest_stream_left_, stream.unread + Bytes{stream.read - stream.sent});
  for (const Scope scope : {Scope::kScouts, Scope::kInitial, Scope::kDevices}) {
    const auto busy = [&](const Stream& stream) {
      return sendable(stream, for_devices(scope)) > 0 || wants_read(stream, for_devices(scope)) ||
             (stream.reading && *stream.reading <= scope && !read_is_overdue_);
    };
    work_[static_cast<size_t>(scope)] =
        demand_.round > 0 && (unconfirmed_.has_lost() || std::ranges::any_of(streams_, busy));
  }
  work_[static_cast<size_t>(Scope::kEverything)] =
      has_work(Scope::kDevices) || (demand_.round > 0 && !memory_.round_left().none());
}

bool Outflow::wants_read(const Stream& stream, Scope scope) const {
  const Bytes room = Bytes{stream.taken} + stream.window - Bytes{stream.read};
  if (stream.reading || room.none()) return false;
  if (scope == Scope::kDevices && demand_.to_the_end) return !stream.ended;
  // Few large reads cost less than many small ones.
  if (room < stream.window / 2) return false;
  if (stream.initial_pending && (scope != Scope::kScouts || (stream.scout && !stream.first_batch_end))) return true;
  return scope == Scope::kDevices && stream.in_round;
}

uint64_t Outflow::sendable(const Stream& stream, Scope scope) const {
  // Initial state cannot be read while older state fills the window, so that is just as urgent.
  uint64_t end = scope == Scope::kDevices || stream.initial_pending ? stream.read : stream.initial_end;
  if (scope == Scope::kScouts) end = stream.scout ? stream.first_batch_end.value_or(end) : 0;
  return end - std::min(end, stream.sent);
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
    device.set_initial_only(!bulk);
  }
  if (read.devices().empty()) return false;
  refresh();
  return true;
}

// Devices go in turn, and before what memory is left: theirs is the longer way, and the last of memory is the hottest.
bool Outflow::next_chunk(Scope scope, Bytes most, peer::Chunk& chunk) {
  if (unconfirmed_.has_lost()) {
    chunk = unconfirmed_.take_lost();
    sent_ += Bytes{chunk.bytes()};
    refresh();
    return true;
  }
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
  sent_ += Bytes{chunk.bytes()};
  in_flight_ += Bytes{chunk.bytes()};
  begun_ |= scope >= Scope::kDevices;
  refresh();
  return chunk.bytes() > 0;
}

Bytes Outflow::round_left() const {
  return memory_.round_left() + unread_;
}

bool Outflow::round_sent() const {
  const auto done = [&](const Stream& stream) {
    return demand_.to_the_end ? stream.ended && stream.sent == stream.read : stream.round_sent();
  };
  return round_ > 0 && memory_.round_left().none() && std::ranges::all_of(streams_, done);
}

bool Outflow::first_copy_sent() const {
  const auto done = [](const Stream& stream) {
    return stream.round_sent() || stream.sent >= stream.first_copy_end.value_or(UINT64_MAX);
  };
  return round_ > 1 || (round_ == 1 && memory_.round_left().none() && std::ranges::all_of(streams_, done));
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
  flow.memory_left = memory_.round_left() + dirtied_;
  sample_writes(now, 2 * tick);
  flow.writes = writes_;
  flow.sent = sent_;
  flow.arrived = arrived_;
  flow.memory_chunks = memory_chunks_;
}

// A load of initial state may take any time, and says nothing of the device's rate.
void Outflow::report_loads(Time now, cluster::HostHeartbeat::VmReport& report) {
  constexpr Bytes kWorthTiming = 1_MiB;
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
