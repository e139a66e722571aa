// Deals seeds to threads, and adds their results up in order.
#include "tests/simulator/campaign.h"

#include <unistd.h>

#include <array>
#include <csignal>
#include <mutex>
#include <thread>

namespace baton::simulator {
namespace {

thread_local uint64_t running_seed = 0;

void name_the_seed(int signal) {
  std::array<char, 64> line{};
  const auto end = fmt::format_to_n(line.data(), line.size(), "seed {}: crashed\n", running_seed);
  std::ignore = write(STDERR_FILENO, line.data(), end.size);
  std::ignore = std::signal(signal, SIG_DFL);
  std::ignore = std::raise(signal);
}

class Dealer {
 public:
  explicit Dealer(const Campaign& campaign) : campaign_(campaign), next_seed_(campaign.first_seed) {}

  void work() {
    std::unique_lock lock(mutex_);
    while (!done()) {
      running_seed = next_seed_++;
      lock.unlock();
      const bool skipped = campaign_.store_mistakes > 0 && running_seed % kSeedsForEachMistake != 0;
      TrialResult result = skipped ? TrialResult{} : campaign_.trial(running_seed, {.ignored = campaign_.ignored});
      lock.lock();
      early_[running_seed] = std::move(result);
      while (!done() && !early_.empty() && early_.begin()->first == campaign_.first_seed + total_.seeds) {
        add(early_.extract(early_.begin()).mapped());
      }
    }
  }

  const CampaignResult& total() const { return total_; }

 private:
  bool done() const {
    if (total_.violations.size() >= campaign_.most_failures) return true;
    if (campaign_.store_mistakes > 0) return total_.seeds >= campaign_.store_mistakes * kSeedsForEachMistake;
    return total_.migrations.with_faults >= campaign_.migrations;
  }

  void add(const TrialResult& trial) {
    if (trial.violation) total_.violations[campaign_.first_seed + total_.seeds] = *trial.violation;
    ++total_.seeds;
    total_.migrations += trial.migrations;
    total_.events += trial.events;
    total_.fingerprint = model::mix(total_.fingerprint, trial.fingerprint);
    for (const auto& [branch, count] : trial.coverage) total_.coverage[branch] += count;
  }

  const Campaign& campaign_;
  std::mutex mutex_;
  uint64_t next_seed_;
  // Those that finished before an earlier seed did.
  std::map<uint64_t, TrialResult> early_;
  CampaignResult total_;
};

}  // namespace

CampaignResult run_campaign(const Campaign& campaign) {
  for (const int signal : {SIGABRT, SIGSEGV, SIGFPE}) std::ignore = std::signal(signal, name_the_seed);
  // Protobuf builds its pool of descriptors on first use, under a guard that ThreadSanitizer cannot see.
  cluster::Change::descriptor();
  Dealer dealer(campaign);
  {
    std::vector<std::jthread> threads;
    while (threads.size() < std::max(campaign.threads, 1U)) threads.emplace_back([&dealer] { dealer.work(); });
  }
  return dealer.total();
}

}  // namespace baton::simulator
