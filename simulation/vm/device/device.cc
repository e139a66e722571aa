// Moves a device between its modes.
#include "simulation/vm/device/device.h"

#include "base/check.h"
#include "hypervisor/shape.h"

namespace baton::sim {
namespace {

bool is_running(wire::Mode mode) {
  return mode == wire::RUNNING || mode == wire::PRE_COPY;
}

Duration transition_time(const v1::DeviceGroup& group, wire::Mode from, wire::Mode to) {
  if (is_running(from) == is_running(to)) return {};
  return is_running(to) ? hypervisor::resume_time(group) : hypervisor::stop_time(group);
}

}  // namespace

Device::Device(const Identity& identity, uint32_t number, v1::DeviceGroup group, DeviceState& state,
               const hypervisor::SharedLayout& shared)
    : identity_(identity), number_(number), group_(std::move(group)), state_(state), shared_(shared) {}

wire::DeviceReply Device::on_request(const wire::DeviceRequest& request) {
  wire::DeviceReply reply;
  if (request.mode() != wire::RESUMING) catch_up(request);
  if (request.mode() != mode_) enter(request);
  if (reader_) load(request.landed(), reply);
  if (writer_ && (request.report() || request.has_read())) *reply.mutable_status() = report(request);
  reply.set_digest(state_.digest());
  reply.set_since_ns(since_.time_since_epoch().count());
  return reply;
}

void Device::catch_up(const wire::DeviceRequest& request) {
  if (!std::exchange(has_run_, true)) return state_.assume(request.step(), request.fold());
  if (!request.has_fold()) return state_.advance(request.step());

  const bool regrows = request.fold().head() != state_.fold().head();
  state_.become(request.step(), request.fold());
  if (!regrows) return;
  // Promise 1 rests on a quiesced device being unable to regrow.
  BATON_CHECK(mode_ == wire::PRE_COPY);
  declare(request.generation());
  writer_->on_regrown(generation_);
  regrew_ = true;
}

void Device::enter(const wire::DeviceRequest& request) {
  switch (request.mode()) {
    case wire::RUNNING:
      writer_.reset();
      reader_.reset();
      break;
    case wire::PRE_COPY:
      if (mode_ == wire::PRE_COPY_P2P) break;
      BATON_CHECK(mode_ == wire::RUNNING);
      declare(request.generation());
      writer_.emplace(state_, open_window(), generation_);
      regrew_ = false;
      break;
    case wire::STOP_COPY:
      BATON_CHECK(mode_ == wire::PRE_COPY_P2P);
      writer_->stop();
      break;
    case wire::RESUMING:
      begin_resuming(request.attempt());
      break;
    default:
      break;
  }
  since_ = std::max(since_, now()) + transition_time(group_, mode_, request.mode());
  mode_ = request.mode();
}

void Device::begin_resuming(uint64_t attempt) {
  BATON_CHECK(!has_run_);
  reader_.emplace(state_, open_window(), group_.behaviour(),
                  [this, label = identity_.label(attempt)](uint64_t generation) {
                    identity_.history.record(now(), "loaded",
                                             {identity_.vm(),
                                              identity_.host(),
                                              {"attempt", label},
                                              {"device", uint64_t{number_}},
                                              {"generation", generation}});
                  });
  // The file begins with room for initial state, most of which only a regrowth would use.
  preallocator_.emplace(state_.file(), bulk_offset(), state_.file().size(), 1);
  // This part lands during the pause.
  state_.region(kFinal).allocate(state_.region(kFinal).all());
}

Window Device::open_window() const {
  shared_.allocate_window(number_);
  return Window(shared_.window(number_));
}

void Device::declare(uint64_t generation) {
  generation_ = generation;
  identity_.history.record(
      now(), "declare", {identity_.vm(), identity_.host(), {"device", uint64_t{number_}}, {"generation", generation}});
}

vm::DeviceStatus Device::report(const wire::DeviceRequest& request) {
  if (request.has_read()) writer_->write(request.read().limit(), request.read().initial_only());
  vm::DeviceStatus status = writer_->status();
  status.set_device(number_);
  status.set_regrew(std::exchange(regrew_, false));
  status.set_read(request.has_read());
  return status;
}

void Device::load(uint64_t landed, wire::DeviceReply& reply) {
  // The first round goes through bulk state in order, after the initial state.
  preallocator_->on_landed(bulk_offset() +
                           (Bytes{std::min(landed, state_.file().size().count())} - Bytes{group_.initial_bytes()}));
  reader_->read(landed, now);
  *reply.mutable_loading() = reader_->progress();
  reply.mutable_loading()->set_device(number_);
  reply.set_loaded_at_ns(reader_->loaded_at().value_or(Time{}).time_since_epoch().count());
  reply.set_garbled(reader_->garbled());
}

}  // namespace baton::sim
