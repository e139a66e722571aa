// One host's mount of the storage that all share. It can be slow, hang, and leave outcomes unknown.
#pragma once

#include "storage/memory_storage.h"
#include "tests/simulator/world/executor.h"
#include "tests/simulator/world/random.h"
#include "tests/simulator/world/witness.h"

namespace baton::simulator {

class SharedStorage final : public storage::MemoryStorage {
 public:
  struct Weather {
    // The longest that a call takes, each way.
    Duration latency = 500us;
    // The chance that a call fails. It has then taken effect, will do so up to seconds later, or never will.
    double unknown = 0;
  };

  SharedStorage(Files& files, model::EventQueue& queue, Executor& agent, const Witnesses& witnesses, uint64_t seed)
      : MemoryStorage(files), server_(queue), agent_(agent), witnesses_(witnesses), random_(seed) {}

  void delete_claims_before(std::string folder, uint64_t number) override {
    witnesses_.tell(&Witness::on_deleting_claims, folder);
    MemoryStorage::delete_claims_before(std::move(folder), number);
  }

  // While it is held, calls hang. They take effect afterwards, even if their host has lost power meanwhile.
  Executor& server() { return server_; }

  Weather weather;
  // The server is held as the next claim that has no draft is sent.
  bool hangs_at_next_claim = false;

 private:
  void create_claim(std::string path, std::string content, Done done) override {
    if (std::exchange(hangs_at_next_claim, false)) server_.hold();
    MemoryStorage::create_claim(std::move(path), std::move(content), std::move(done));
  }
  void schedule(int requests, Operation operation, Done done) override;

  Executor server_;
  Executor& agent_;
  const Witnesses& witnesses_;
  Random random_;
};

}  // namespace baton::simulator
