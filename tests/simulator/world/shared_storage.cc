// Carries each call to the files, and its answer back to the agent's thread.
#include "tests/simulator/world/shared_storage.h"

namespace baton::simulator {

void SharedStorage::schedule(int /*requests*/, Operation operation, Done done) {
  const Time arrives = server_.now() + random_.up_to(weather.latency);
  server_.at(arrives, [this, operation = std::move(operation), done = std::move(done)] {
    storage::Result result{.error = "the connection was lost"};
    if (!random_.chance(weather.unknown)) {
      result = operation();
    } else if (random_.chance(0.7)) {
      server_.at(server_.now() + random_.spread(1us, 5s), operation);
    }
    agent_.at(server_.now() + random_.up_to(weather.latency), [done, result] { done(result); });
  });
}

}  // namespace baton::simulator
