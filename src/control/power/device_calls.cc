// The queues, and the gathering of each host's answers.
#include "control/power/device_calls.h"

#include "control/power/table.h"

namespace baton::control {
namespace {

// The agents give up by themselves after 20 s.
constexpr Duration kLongestRead = 25s;
constexpr size_t kRequestsInOneTurn = 200;

void count(MethodResult& total, const v1::PowerDevice& device, const PowerDevices::Result& result) {
  using enum PowerDevices::State;
  total.on += result.state == kOn;
  total.off += result.state == kOff;
  total.machine_is_on |= result.state == kOn && !is_outlet(device);
  total.names_other_machine |= result.state == kOtherMachine;
  if (result.state != kOn && result.state != kOff) total.error = describe(device) + ": " + result.error;
}

}  // namespace

DeviceCalls::DeviceCalls(Context& context, PowerDevices* port)
    : context_(context), port_(port), alarm_(context.timers, [this] { start_reads(); }) {}

void DeviceCalls::read(const Host& host, Purpose purpose, Methods methods, Done done) {
  waiting_[purpose].push_back({&host, std::move(methods), std::move(done)});
  alarm_.ring_soon();
}

void DeviceCalls::cut(const Host& host, const v1::PowerMethod& method, Time deadline, Done done) {
  call(host, {method}, PowerDevices::Action::kCut, deadline, std::move(done));
}

void DeviceCalls::start_reads() {
  for (size_t started = 0; started < kRequestsInOneTurn; ++started) {
    const Purpose purpose = waiting_[kFencing].empty() ? kCheck : kFencing;
    // Checks are in no hurry, and an agent takes a tenth of a second of a processor.
    const size_t most = purpose == kFencing ? context_.options.power_calls : (context_.options.power_calls + 7) / 8;
    if (waiting_[purpose].empty() || under_way_ >= most) return;
    Request request = std::move(waiting_[purpose].front());
    waiting_[purpose].pop_front();
    call(*request.host, request.methods(), PowerDevices::Action::kRead, context_.now() + kLongestRead,
         std::move(request.done));
  }
  alarm_.ring_soon();
}

void DeviceCalls::call(const Host& host, const std::vector<v1::PowerMethod>& methods, PowerDevices::Action action,
                       Time deadline, Done done) {
  if (methods.empty()) return done({});
  struct Gathering {
    std::vector<MethodResult> results;
    Done done;
    int awaited = 0;
  };
  const auto gathering = std::make_shared<Gathering>(Gathering{.done = std::move(done)});
  ++under_way_;
  for (const v1::PowerMethod& method : methods) {
    const size_t index = gathering->results.size();
    gathering->results.push_back({.method = method, .began = context_.now()});
    for (const v1::PowerDevice& device : method.devices()) {
      ++gathering->awaited;
      const std::string uuid = device.trusted() ? "" : host.record.machine().firmware_uuid();
      port_->call({device, action, uuid, deadline}, [this, gathering, index, device](const auto& result) {
        count(gathering->results[index], device, result);
        if (--gathering->awaited > 0) return;
        --under_way_;
        alarm_.ring_soon();
        gathering->done(std::move(gathering->results));
      });
    }
  }
}

}  // namespace baton::control
