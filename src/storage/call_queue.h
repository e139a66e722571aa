// Makes a host's calls for moving real guests one at a time, so that a pause's claim finds few requests ahead of it.
//
// A busy file server answers in order, so each request of a pause waits for one from every call that is under way.
// More calls at once would not make such a server any faster. See journal/storage-in-a-pause.md.
#pragma once

#include <deque>

#include "base/lifetime.h"
#include "storage/storage.h"

namespace baton::storage {

class CallQueue {
 public:
  using Call = std::function<void(Storage::Done)>;

  // Begins the call once no other is under way.
  void add(Call call, Storage::Done done) {
    waiting_.push_back({std::move(call), std::move(done)});
    begin_next();
  }

  // For a pause. Those that wait go on waiting until it is over.
  void begin_now(const Call& call, Storage::Done done) {
    ++under_way_;
    call(lifetime_.guard([this, done = std::move(done)](Result result) {
      --under_way_;
      ++answers_;
      begin_next();
      done(std::move(result));
    }));
  }

  // While this rises, a long wait does not mean that the storage hangs.
  uint64_t answers() const { return answers_; }

 private:
  struct Waiting {
    Call call;
    Storage::Done done;
  };

  void begin_next() {
    if (under_way_ > 0 || waiting_.empty()) return;
    Waiting next = std::move(waiting_.front());
    waiting_.pop_front();
    begin_now(next.call, std::move(next.done));
  }

  // At most one for each claimant.
  std::deque<Waiting> waiting_;
  size_t under_way_ = 0;
  uint64_t answers_ = 0;
  Lifetime lifetime_;
};

}  // namespace baton::storage
