// One run of a host on a storage in memory, whose calls are answered only when a test says so.
#pragma once

#include <deque>
#include <set>

#include "storage/memory_storage.h"
#include "storage/registry.h"

namespace baton::storage {

class ScriptedHost final : private MemoryStorage, private Registry::Listener {
 public:
  struct Setup {
    std::string name;
    uint64_t run = 1;
    std::vector<std::string> adopted{};
    std::string boot = name;
    uint32_t lock_id = 1;
    uint32_t hidden_lock_id = 0;
    ClusterId cluster{};
    std::set<std::pair<std::string, uint64_t>> fenced{};
  };

  // It tries to register at once.
  ScriptedHost(Files& files, Setup setup)
      : MemoryStorage(files),
        hidden_lock_id(setup.hidden_lock_id),
        fenced(setup.fenced),
        setup_(std::move(setup)),
        registry_(*this, *this, HostName{setup_.name}, std::hash<std::string>{}(setup_.name) + (setup_.run << 32)) {
    claims::Runs::Run run;
    run.set_run(setup_.run);
    run.add_machines()->set_lock_id(setup_.lock_id);
    run.mutable_machines(0)->set_boot_id(setup_.boot);
    run.mutable_adopted()->Assign(setup_.adopted.begin(), setup_.adopted.end());
    registry_.begin(setup_.cluster, std::move(run));
    do registry_.advance(Time{});
    while (answer_one());
  }

  using MemoryStorage::mount_refusal;

  Registry& registry() { return registry_; }
  // False if no call is waiting, or the storage is hung.
  bool answer_one() {
    if (hung || calls_.empty()) return false;
    const std::function<void()> call = std::move(calls_.front());
    calls_.pop_front();
    call();
    return true;
  }
  void land_failed_calls() {
    for (const Operation& operation : std::exchange(failed_, {})) operation();
  }

  // A process that it has not adopted holds a lock under this id.
  uint32_t hidden_lock_id;
  bool hung = false;
  // How many calls it has made, and what they would ask of a server.
  size_t calls = 0;
  int requests = 0;
  // What a rehearsal finds.
  Duration one_lock{};
  // Calls fail, and have no effect until they are landed.
  bool failing = false;
  // The runs that its controller calls fenced.
  std::set<std::pair<std::string, uint64_t>> fenced;

 private:
  void rehearse(std::string folder, std::function<void(Rehearsed)> done) override {
    MemoryStorage::rehearse(std::move(folder), [this, done = std::move(done)](const Rehearsed& rehearsed) {
      done({.one_lock = one_lock, .error = rehearsed.error});
    });
  }
  void schedule(int count, Operation operation, Done done) override {
    ++calls;
    requests += count;
    calls_.emplace_back([this, operation = std::move(operation), done = std::move(done)] {
      if (!failing) return done(operation());
      failed_.push_back(operation);
      done({.error = "timed out"});
    });
  }

  bool has_taken_over(RunNumber /*run*/, const cluster::Machine& machine) override {
    return machine.lock_id() != hidden_lock_id;
  }
  void ask_if_fenced(const cluster::HostRun& run) override {
    calls_.emplace_back([this, run] {
      cluster::FenceAnswer answer;
      *answer.mutable_run() = run;
      answer.set_fenced(fenced.contains({run.host(), run.run()}));
      registry_.on_fence_answer(answer);
    });
  }
  void on_registry_news() override {}
  void on_claim_news(const VmName& /*vm*/) override {}

  const Setup setup_;
  std::deque<std::function<void()>> calls_;
  std::vector<Operation> failed_;
  Registry registry_;
};

}  // namespace baton::storage
