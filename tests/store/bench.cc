// Measures the store on three members: throughput, a large listing, and how long writes stop after each fault.
#include <fmt/core.h>

#include <csignal>

#include "base/log.h"
#include "tests/store/client.h"
#include "tests/store/cluster.h"

namespace baton::store {
namespace {

double ms_to(Client& client, const std::function<bool()>& done) {
  const Time start = std::chrono::steady_clock::now();
  BATON_CHECK(client.run_until(done));
  return 1000 * to_seconds(std::chrono::steady_clock::now() - start);
}

void measure_throughput(const Cluster& cluster, size_t writers) {
  Client client{cluster.options()};
  client.commit({.erases = {{"a", "z"}}});
  Replica replica;
  client.store.follow("", replica);
  const Counters counters{client.store, writers};
  client.run_for(3s);
  const double rate = static_cast<double>(counters.confirmed()) / 3;
  fmt::print("{:5} writers: {:6.0f} transactions/s, {:.1f} ms each\n", writers, rate, 1000 * writers / rate);
}

void measure_listing(const Cluster& cluster, size_t keys) {
  Client client{cluster.options()};
  client.fill(keys, std::string(300, 'x'));
  Replica replica;
  client.store.follow("vm/", replica);
  fmt::print("listing {} keys: {:.0f} ms\n", keys, ms_to(client, [&] { return replica.caught_up != 0; }));
}

void measure_outages(Cluster& cluster) {
  Client client{cluster.options()};
  client.commit({.erases = {{"counter/", "counter0"}}});
  Counters counters{client.store, 50};
  const auto measure = [&](std::string_view fault, const std::function<void(size_t leader)>& inject) {
    fmt::print("{}:", fault);
    for (int round = 0; round < 5; ++round) {
      BATON_CHECK(client.run_until([&] { return cluster.all_serve() && cluster.leader(); }, 200ms));
      const size_t leader = cluster.leader().value();
      inject(leader);
      counters.mark();
      fmt::print(" {:.0f}", ms_to(client, [&] { return counters.least_since_mark() >= 2; }));
      cluster.signal(leader, SIGCONT);
      cluster.start_all();
    }
    fmt::print(" ms\n");
  };
  measure("leader killed", [&](size_t leader) { cluster.kill(leader); });
  measure("leader frozen", [&](size_t leader) { cluster.signal(leader, SIGSTOP); });
  measure("all restarted", [&](size_t) {
    cluster.kill_all();
    cluster.start_all();
  });
  BATON_CHECK(counters.wrong() == 0);
}

}  // namespace
}  // namespace baton::store

int main() {
  using namespace baton::store;
  baton::log::start("store_bench", "", "error");
  Cluster cluster{3};
  measure_outages(cluster);
  for (const size_t writers : {1, 10, 100, 1000, 5000}) measure_throughput(cluster, writers);
  measure_listing(cluster, 300'000);
  measure_outages(cluster);
}
