// Guards a callback against the object that it uses having been destroyed.
#pragma once

#include <memory>
#include <utility>

namespace baton {

// Cancelling a timer or a wait does not recall a handler that is already queued. An object that holds a Lifetime
// wraps its handlers with it. They must run on the thread that destroys the object.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(Lifetime&&) = delete;

  template <typename Handler>
  auto guard(Handler handler) const {
    return [alive = std::weak_ptr{token_}, handler = std::move(handler)](auto&&... arguments) mutable {
      if (!alive.expired()) handler(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  const std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace baton
