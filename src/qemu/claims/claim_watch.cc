// The thread owns all that it uses, and is polled.
#include "qemu/claims/claim_watch.h"

#include <thread>

#include "base/log.h"
#include "storage/claim_files.h"
#include "storage/holders.h"

namespace baton::qemu {
namespace {

// An agent pings with its heartbeats, so only while it has a controller. In a large fleet they can be 10 s apart.
constexpr Duration kPingLasts = 12s;
// While the controllers are down, every guest of the zone reads. So the rests grow, as a share of the time so far.
constexpr int kRestsInTheTimeSoFar = 16;
constexpr Duration kShortestRest = 1s;
constexpr Duration kLongestRest = 30s;
constexpr Duration kLookForAnswerEvery = 100ms;

}  // namespace

ClaimVerdict judge(const claims::Claim& newest, const vm::Standing& process, uint64_t newest_attempt) {
  const claims::Holder own = storage::holder_of(process);
  ClaimVerdict verdict = ClaimVerdict::kSuspend;
  for (const claims::Holder& holder : newest.holders()) {
    if (holder.vm_id() != own.vm_id()) continue;
    // A destination may claim a guest and never run it, and the source then takes the next claim.
    const bool was_its_destination =
        holder.epoch() == process.epoch() + 1 && holder.arrived_by() != 0 && holder.arrived_by() <= newest_attempt;
    if (was_its_destination || storage::is_same_or_earlier(holder, own)) return ClaimVerdict::kRunOn;
    if (storage::is_same_lineage(holder, own) && holder.epoch() > own.epoch()) verdict = ClaimVerdict::kEnd;
  }
  return verdict;
}

void ClaimWatch::keep_storage_open() try {
  kept_open_ = std::make_shared<const storage::Folder>(storage_);
} catch (const std::runtime_error& error) {
  log::warning("cannot open the storage", {{"vm", vm_.value}, {"why", error.what()}});
}

ClaimWatch::Reading ClaimWatch::read(const storage::Folder& storage, const ClusterId& cluster, const VmName& vm,
                                     uint64_t known) {
  storage.require(cluster);
  const auto [number, text] = storage.series(storage::claims_folder(vm)).newest_claim(known);
  claims::Claim claim;
  if (!storage::from_text(text.value_or(""), claim)) return {};
  return {number, std::move(claim)};
}

void ClaimWatch::rest(Time now) {
  first_read_at_ = read_at_ = now + kPingLasts;
  is_outdated_ = true;
}

void ClaimWatch::on_agent_lost(Time now) {
  first_read_at_ = std::min(first_read_at_, now);
  read_at_ = std::min(read_at_, now);
}

Duration ClaimWatch::rest_after_read(Time now) {
  const Duration longest = std::clamp((now - first_read_at_) / kRestsInTheTimeSoFar, kShortestRest, kLongestRest);
  return scaled(longest, std::uniform_real_distribution(0.5, 1.0)(random_));
}

void ClaimWatch::watch(hypervisor::Poller& poller) const {
  poller.wake_by(reading_.valid() ? Time::clock::now() + kLookForAnswerEvery : read_at_);
}

std::optional<claims::Claim> ClaimWatch::advance(Time now, const ClusterId& cluster) {
  if (reading_.valid()) {
    if (reading_.wait_for(0s) != std::future_status::ready) return std::nullopt;
    Reading reading = reading_.get();
    known_ = reading.number;
    return is_outdated_ ? std::nullopt : std::move(reading.claim);
  }
  if (now < read_at_) return std::nullopt;
  read_at_ = now + rest_after_read(now);
  is_outdated_ = false;
  std::packaged_task<Reading()> task([root = storage_, kept_open = kept_open_, vm = vm_, cluster, known = known_] {
    // The path comes first, since the storage may have been moved.
    for (const bool by_path : {true, false}) {
      try {
        if (by_path) return read(storage::Folder(root), cluster, vm, known);
        if (kept_open) return read(*kept_open, cluster, vm, /*known=*/0);
      } catch (const std::runtime_error&) {
        continue;
      }
    }
    return Reading{};
  });
  std::future<Reading> reading = task.get_future();
  try {
    std::thread(std::move(task)).detach();
    reading_ = std::move(reading);
  } catch (const std::system_error&) {
    return std::nullopt;
  }
  return std::nullopt;
}

}  // namespace baton::qemu
