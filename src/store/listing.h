// Reads the keys under a prefix, all as of one revision, and hands them over in order.
//
// For every page, etcd 3.4 walks its index to the end of the range, and applies no write meanwhile. So the range is cut
// into the slices of slices.h, if there are any. Several are read at once. All are asked of the leader: a member that
// has lagged may answer from a copy that nobody has compared yet.
#pragma once

#include <list>
#include <optional>

#include "store/keyspace.h"
#include "store/router.h"

namespace baton::store {

constexpr Duration kPageTimeout = 20s;
constexpr Duration kSlowPage = 1s;

class Listing : public std::enable_shared_from_this<Listing> {
 public:
  struct Listener {
    std::function<void(Revision, etcdserverpb::RangeResponse&)> on_page;
    std::function<void(Revision)> on_end;
    std::function<void()> on_failure;
  };
  struct Options {
    std::string prefix;
    // 0: the store's present one, which must not be older than `oldest`.
    Revision revision = 0;
    Revision oldest = 0;
    // Of the size of a page, for a slow link. With any, it asks for one page at a time.
    int halvings = 0;
  };

  Listing(Calls& calls, Router& router, const Keyspace& keyspace, Options options, Listener listener);

  // The router must have a route from now until the listing has ended or is cancelled.
  void start();
  // The listener, which may call this, hears no more.
  void cancel();
  // Of the pages that have yet to come.
  Duration longest_wait() const;

 private:
  struct Page {
    Range range;
    Calls::Handle call;
    Time asked_at;
    std::optional<etcdserverpb::RangeResponse> answer;
  };
  using Pages = std::list<Page>;

  void on_slices(etcdserverpb::RangeResponse& found);
  void ask_ahead();
  void ask(Pages::iterator page);
  void on_answer(Pages::iterator page, etcdserverpb::RangeResponse& answer);
  void size_next_page(Duration last_took);
  void hand_over();
  void fail();

  Calls& calls_;
  Router& router_;
  const Keyspace& keyspace_;
  Options options_;
  const Listener listener_;
  Calls::Handle slices_call_;
  // Those that have not been handed over, in order.
  Pages pages_;
  int64_t page_size_;
  bool over_ = false;
};

}  // namespace baton::store
