// What a guest has written to its serial port, and what has been typed for it to read. It does no I/O.
//
// Both directions are numbered, so a request can be repeated, on this host or the next, and takes effect once.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/units.h"
#include "baton/vm.pb.h"

namespace baton::qemu {

class SerialLine {
 public:
  // All of it goes with the guest, inside its pause.
  static constexpr size_t kKeptOutput = 64 << 10;

  // `stream` is as in v1::UseConsoleResponse, and not 0.
  explicit SerialLine(uint64_t stream) { state_.set_stream(stream); }

  void on_output(std::string_view text);
  // The latest, up to kKeptOutput.
  std::string_view output() const;
  // How much the guest has written since it was started.
  uint64_t output_end() const { return state_.output_offset() + state_.output().size(); }

  // Taken, and yet to be passed to QEMU.
  std::string& input() { return *state_.mutable_input(); }
  const std::string& input() const { return state_.input(); }

  // While the guest is stopped no input is taken, since its state may already have left.
  void on_call(Time now, const vm::ConsoleCall& call, bool takes_input);
  std::vector<vm::ConsoleCall> take_answers(Time now);
  Time next_wake() const;

  vm::ConsoleState save() const;
  void restore(vm::ConsoleState state) { state_ = std::move(state); }

 private:
  struct Read {
    vm::ConsoleCall call;
    Time answer_by;
  };

  uint32_t take_input(const v1::UseConsoleRequest& request, bool takes_input);
  bool has_news_for(const v1::UseConsoleRequest& request) const;
  v1::UseConsoleResponse read(const v1::UseConsoleRequest& request) const;

  // Its `output` may be up to twice what is kept, so that it is seldom moved.
  vm::ConsoleState state_;
  // By the call's id.
  std::map<uint64_t, Read> reads_;
  std::vector<vm::ConsoleCall> answers_;
};

}  // namespace baton::qemu
