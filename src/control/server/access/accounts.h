// What each caller holds of this controller, over all its connections. A caller is a role and a name.
#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "base/units.h"
#include "security/identity.h"

namespace baton::control {

enum class Resource { kCalls, kStreams, kBytes };

// Every method may be called from any thread.
class Account : public std::enable_shared_from_this<Account> {
 public:
  // Gives its amount back when it is destroyed.
  class Hold {
   public:
    Hold() = default;
    Hold(std::shared_ptr<std::atomic<size_t>> used, size_t amount) : used_(std::move(used)), amount_(amount) {}
    Hold(Hold&&) noexcept = default;
    Hold& operator=(Hold&& other) noexcept {
      std::swap(used_, other.used_);
      std::swap(amount_, other.amount_);
      return *this;
    }
    ~Hold() {
      if (used_) *used_ -= amount_;
    }

   private:
    std::shared_ptr<std::atomic<size_t>> used_;
    size_t amount_ = 0;
  };

  explicit Account(security::Role role);

  // RESOURCE_EXHAUSTED, with a hint to retry, if the caller would be over its limit.
  absl::StatusOr<Hold> hold(Resource resource, size_t amount = 1);

  // A token bucket for a host's traffic. Returns how long to wait before reading more from it; usually zero.
  Duration charge(Bytes cost, Time now);

 private:
  static constexpr size_t kResources = 3;

  const std::array<size_t, kResources> limits_;
  std::array<std::atomic<size_t>, kResources> used_{};
  std::mutex mutex_;
  // When the bucket will be full again.
  Time paid_until_;
};

// An account outlives its connections, so that reconnecting clears no debt. Only the authority can make new names.
class Accounts {
 public:
  std::shared_ptr<Account> of(const security::Identity& identity);

 private:
  std::mutex mutex_;
  std::unordered_map<std::string, std::shared_ptr<Account>> accounts_;
};

}  // namespace baton::control
