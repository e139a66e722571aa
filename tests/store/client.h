// An EtcdStore with its io_context, and what tests attach to it: a follower that checks the contract, and a write load.
#pragma once

#include <map>

#include "store/etcd_store.h"

namespace baton::store {

class Client {
 public:
  explicit Client(const EtcdStore::Options& options) : store(io, options) {}

  // Runs the io_context. False if `done` is still not true after two minutes.
  [[nodiscard]] bool run_until(const std::function<bool()>& done, Duration check_every = 5ms);
  void run_for(Duration time) { io.run_for(time); }

  // Sends them all at once, and waits for their outcomes.
  std::vector<Outcome> commit_all(const std::vector<Transaction>& transactions);
  // Repeats it until the outcome is known.
  Outcome commit(const Transaction& transaction);
  // Returns once the store answers.
  void await_store() { commit({}); }
  // Puts the keys vm/0, vm/1 and so on, a thousand in each transaction. `count` is a multiple of that.
  void fill(size_t count, const std::string& value = "v");

  boost::asio::io_context io;
  EtcdStore store;
};

// Crashes if a revision goes backwards.
class Replica final : public Store::Follower {
 public:
  void on_put(const Entry& entry) override;
  void on_erase(const std::string& key, Revision revision) override;
  void on_caught_up(Revision revision) override;

  std::map<std::string, std::string> values;
  Revision caught_up = 0;
  size_t changes = 0;

 private:
  void on_change(const std::string& key, Revision revision);

  std::map<std::string, Revision> revisions_;
};

// Writers that each raise a counter of their own by compare-and-swap, without a break. A lost write shows as a
// counter that is lower than what was confirmed.
class Counters {
 public:
  static constexpr char kPrefix[] = "counter/";

  Counters(Store& store, size_t writers);

  size_t confirmed() const { return confirmed_; }
  // How often a counter was lower than confirmed, or higher than was ever asked for.
  size_t wrong() const { return wrong_; }
  // The fewest writes that any writer has had confirmed since `mark()`.
  size_t least_since_mark() const;
  void mark();
  void stop() { stopped_ = true; }

 private:
  struct Writer {
    std::string key;
    Revision revision = 0;
    uint64_t count = 0;
    size_t since_mark = 0;
  };

  void write(Writer& writer);

  Store& store_;
  std::vector<Writer> writers_;
  size_t confirmed_ = 0;
  size_t wrong_ = 0;
  bool stopped_ = false;
};

}  // namespace baton::store
