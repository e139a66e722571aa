// Runs a store client, and checks what its follower is told.
#include "tests/store/client.h"

#include "base/check.h"

namespace baton::store {

bool Client::run_until(const std::function<bool()>& done, Duration check_every) {
  const Time give_up_at = std::chrono::steady_clock::now() + 2min;
  while (!done()) {
    if (std::chrono::steady_clock::now() > give_up_at) return false;
    io.run_for(check_every);
  }
  return true;
}

std::vector<Outcome> Client::commit_all(const std::vector<Transaction>& transactions) {
  std::vector<Outcome> outcomes(transactions.size());
  size_t left = transactions.size();
  for (size_t i = 0; i < transactions.size(); ++i) {
    store.commit(transactions[i], [&, i](Outcome outcome) {
      outcomes[i] = std::move(outcome);
      --left;
    });
  }
  while (left > 0) io.run_one();
  return outcomes;
}

Outcome Client::commit(const Transaction& transaction) {
  Outcome outcome;
  BATON_CHECK(run_until([&] { return (outcome = commit_all({transaction})[0]).kind != Outcome::Kind::kUnknown; }));
  return outcome;
}

void Client::fill(size_t count, const std::string& value) {
  constexpr size_t kAtOnce = 1000;
  for (size_t first = 0; first < count; first += kAtOnce) {
    Transaction many;
    for (size_t i = first; i < first + kAtOnce; ++i) many.puts.push_back({"vm/" + std::to_string(i), value});
    commit(many);
  }
}

void Replica::on_put(const Entry& entry) {
  on_change(entry.key, entry.revision);
  values[entry.key] = entry.value;
}

void Replica::on_erase(const std::string& key, Revision revision) {
  on_change(key, revision);
  BATON_CHECK(values.erase(key) == 1);
}

void Replica::on_caught_up(Revision revision) {
  BATON_CHECK(std::exchange(caught_up, revision) <= revision);
}

void Replica::on_change(const std::string& key, Revision revision) {
  BATON_CHECK(revision > caught_up && std::exchange(revisions_[key], revision) < revision);
  ++changes;
}

Counters::Counters(Store& store, size_t writers) : store_(store), writers_(writers) {
  for (size_t i = 0; i < writers; ++i) {
    writers_[i].key = kPrefix + std::to_string(i);
    write(writers_[i]);
  }
}

size_t Counters::least_since_mark() const {
  return std::ranges::min(writers_, {}, &Writer::since_mark).since_mark;
}

void Counters::mark() {
  for (Writer& writer : writers_) writer.since_mark = 0;
}

void Counters::write(Writer& writer) {
  Transaction raise{.conditions = {{.key = writer.key, .revision = writer.revision}},
                    .puts = {{writer.key, std::to_string(writer.count + 1)}},
                    .reads = {{writer.key}}};
  store_.commit(std::move(raise), [this, &writer](Outcome outcome) {
    if (outcome.kind != Outcome::Kind::kUnknown) {
      const Entry found = outcome.entries.empty() ? Entry{.value = "0"} : outcome.entries[0];
      // Only this writer's own write, of unknown outcome, can cause a conflict. So either way the count rose by one.
      if (std::stoull(found.value) != writer.count + 1) ++wrong_;
      writer.count = std::stoull(found.value);
      writer.revision = found.revision;
      ++writer.since_mark;
      ++confirmed_;
    }
    if (!stopped_) write(writer);
  });
}

}  // namespace baton::store
