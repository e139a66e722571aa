// Drives a ledger and a responder through random histories, beside a model that sees both hosts at once.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <utility>

#include "switchover/ledger.h"
#include "switchover/responder.h"

namespace baton::switchover {
namespace {

enum class Step { kRegrow, kShrink, kRead, kLoad, kRequest, kAnswer };

// Between the two sides is a network that delays, repeats and reorders: any message ever sent may arrive next.
class World {
 public:
  explicit World(uint32_t devices) : ledger_(1, devices), responder_(1, devices), devices_(devices) {}

  void step() {
    const auto device = *rc::gen::resize(100, rc::gen::inRange<uint32_t>(0, ledger_.devices()));
    using enum Step;
    switch (*rc::gen::weightedElement<Step>(
        {{1, kRegrow}, {1, kShrink}, {4, kRead}, {4, kLoad}, {6, kRequest}, {6, kAnswer}})) {
      case kRegrow:
        return regrow(device);
      case kShrink:
        devices_[device].pending = 0;
        return;
      case kRead:
        return read(device);
      case kLoad:
        return load(device);
      case kRequest:
        if (!requests_.empty()) deliver_request(*rc::gen::elementOf(requests_));
        return;
      case kAnswer:
        if (!answers_.empty()) deliver_answer(*rc::gen::elementOf(answers_));
    }
  }

  // Promise 1.
  void check() const {
    for (uint32_t number = 0; number < ledger_.devices(); ++number) {
      const Device& device = devices_[number];
      if (ledger_.answered(number)) RC_ASSERT(device.pending == 0U && device.loaded == device.read);
      RC_ASSERT(ledger_.answered(number) == device.latest_answer_arrived);
    }
    RC_ASSERT(ledger_.all_answered() == std::ranges::all_of(devices_, &Device::latest_answer_arrived));
  }

  // With no more regrowth, and every message delivered, the gate must open.
  void quieten() {
    for (uint32_t device = 0; device < ledger_.devices(); ++device) {
      read(device);
      load(device);
    }
    for (const Request& request : requests_) deliver_request(request);
    for (const Request& answer : answers_) deliver_answer(answer);
    RC_ASSERT(ledger_.all_answered());
  }

 private:
  struct Device {
    uint64_t generation = 1;
    uint64_t pending = 10;
    uint64_t read = 0;
    uint64_t loaded = 0;
    bool latest_answer_arrived = false;
  };

  void regrow(uint32_t number) {
    Device& device = devices_[number];
    ++device.generation;
    device.pending += 10;
    device.latest_answer_arrived = false;
    ledger_.on_regrowth(number);
  }

  void read(uint32_t number) {
    Device& device = devices_[number];
    device.read += std::exchange(device.pending, 0);
    if (const auto request = ledger_.on_initial_read(number, device.read)) requests_.push_back(*request);
  }

  void load(uint32_t number) {
    responder_.on_loaded(number, devices_[number].loaded = devices_[number].read);
    collect_answers();
  }

  void deliver_request(const Request& request) {
    RC_ASSERT(responder_.on_request(request));
    collect_answers();
  }

  void collect_answers() { std::ranges::copy(responder_.take_answers(), std::back_inserter(answers_)); }

  void deliver_answer(const Request& answer) {
    Device& device = devices_[answer.device];
    const bool fresh = answer.number == device.generation && !std::exchange(device.latest_answer_arrived, true);
    RC_ASSERT(ledger_.on_answer(answer) == (fresh ? Verdict::kAccepted : Verdict::kStale));
  }

  Ledger ledger_;
  Responder responder_;
  std::vector<Device> devices_;
  std::vector<Request> requests_;
  std::vector<Request> answers_;
};

RC_GTEST_PROP(Protocol, OpensExactlyWhenTheModelDoesAndAlwaysOpensInTheEnd, ()) {
  World world(*rc::gen::inRange<uint32_t>(1, 6));
  for (int step = 0; step < 300; ++step) {
    world.step();
    world.check();
  }
  world.quieten();
}

}  // namespace
}  // namespace baton::switchover
