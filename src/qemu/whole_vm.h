// QEMU and a guest's other devices as one VM, for the handover. The devices' streams come first, and QEMU's last.
#pragma once

#include "hypervisor/handover/backend.h"

namespace baton::qemu {

// The guest stops before its devices do.
class WholeSender final : public handover::Sender {
 public:
  WholeSender(handover::Sender& machine, handover::Sender& devices) : machine_(machine), devices_(devices) {}

  bool busy() const override { return machine_.busy() || devices_.busy(); }
  std::vector<uint32_t> hung() const override { return devices_.hung(); }
  std::string trouble() const override { return devices_.trouble().empty() ? machine_.trouble() : devices_.trouble(); }
  std::vector<uint32_t> troubled_devices() const override { return devices_.troubled_devices(); }
  std::string remedy() const override { return machine_.remedy(); }
  vm::Devices take_statuses() override;
  Duration time_to_reach() const override { return devices_.time_to_reach(); }
  Duration time_to_resume() const override { return std::max(machine_.time_to_resume(), devices_.time_to_resume()); }

  void open(uint64_t attempt, const vm::BeginPrecopy& begin) override { both(&Sender::open, attempt, begin); }
  void close() override { both(&Sender::close); }
  void start_streams() override { both(&Sender::start_streams); }
  void query() override { both(&Sender::query); }
  Time stop() override;
  void read(const vm::Read& read) override { both(&Sender::read, read); }
  void throttle(uint32_t percent) override { both(&Sender::throttle, percent); }
  void resume() override { both(&Sender::resume); }
  void suspend() override { both(&Sender::suspend); }
  void save() override { both(&Sender::save); }
  std::optional<vm::Stopped> saved() override;

  void provoke(const vm::Provoke& provoke) override { devices_.provoke(provoke); }
  void prepare_to_stop() override { both(&Sender::prepare_to_stop); }
  void on_stopped() override { both(&Sender::on_stopped); }
  void on_gave_up(Time at) override { both(&Sender::on_gave_up, at); }
  void on_renounced() override { both(&Sender::on_renounced); }

 private:
  void both(auto method, const auto&... arguments) {
    (machine_.*method)(arguments...);
    (devices_.*method)(arguments...);
  }

  handover::Sender& machine_;
  handover::Sender& devices_;
};

class WholeReceiver final : public handover::Receiver {
 public:
  WholeReceiver(handover::Receiver& machine, handover::Receiver& devices, uint32_t machines_stream)
      : machine_(machine), devices_(devices), machines_stream_(machines_stream) {}

  bool ready() const override { return machine_.ready() && devices_.ready(); }
  void load(const vm::Load& load) override;
  void catch_up() override;
  void finish(const peer::Finish& finish) override;
  std::optional<peer::Seal> digest() override;

 private:
  handover::Receiver& machine_;
  handover::Receiver& devices_;
  const uint32_t machines_stream_;
};

}  // namespace baton::qemu
