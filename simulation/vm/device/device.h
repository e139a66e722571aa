// A simulated VFIO device. It is the same whether it has a process of its own or shares its VM's.
#pragma once

#include <optional>

#include "hypervisor/ipc/shared_layout.h"
#include "simulation/vm/base/preallocator.h"
#include "simulation/vm/base/process.h"
#include "simulation/vm/device/stream_reader.h"
#include "simulation/vm/device/stream_writer.h"

namespace baton::sim {

// It acts only when asked. Each request says what mode and step it should be in, and it first catches up with that.
class Device {
 public:
  Device(const Identity& identity, uint32_t number, v1::DeviceGroup group, DeviceState& state,
         const hypervisor::SharedLayout& shared);

  wire::DeviceReply on_request(const wire::DeviceRequest& request);

 private:
  void catch_up(const wire::DeviceRequest& request);
  void enter(const wire::DeviceRequest& request);
  void begin_resuming(uint64_t attempt);
  Window open_window() const;
  Bytes bulk_offset() const { return Bytes{state_.region(kInitial).shape().size()}; }
  void declare(uint64_t generation);
  vm::DeviceStatus report(const wire::DeviceRequest& request);
  void load(uint64_t landed, wire::DeviceReply& reply);

  const Identity& identity_;
  const uint32_t number_;
  const v1::DeviceGroup group_;
  DeviceState& state_;
  const hypervisor::SharedLayout& shared_;

  wire::Mode mode_ = wire::STOP;
  // When it entered its mode. That lies in the future while it is stopping or resuming.
  Time since_;
  bool has_run_ = false;

  // On a source.
  std::optional<StreamWriter> writer_;
  uint64_t generation_ = 0;
  bool regrew_ = false;

  // On a destination.
  std::optional<StreamReader> reader_;
  // Left to finish by itself, since waiting for its thread would stretch the pause.
  std::optional<Preallocator> preallocator_;
};

}  // namespace baton::sim
