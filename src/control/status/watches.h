// Tells WatchMigrations callers of each change that matches their filter.
#pragma once

#include <map>

#include "control/requests/api.h"
#include "control/requests/calls.h"
#include "control/status/views.h"

namespace baton::control {

bool matches(const v1::MigrationFilter& filter, const v1::Migration& migration);
// The smallest index that holds every match; null if only the whole table does.
const Names* candidates(const v1::MigrationFilter& filter, const Fleet& fleet);

class Watches : public Fleet::Listener {
 public:
  Watches(Context& context, const Barrier& barrier, Calls& calls, const Views& views);

  void add(WatchId id, v1::MigrationFilter filter, Reply<v1::Migration> each);
  void remove(WatchId id) { watches_.erase(id); }

 private:
  struct Watch {
    v1::MigrationFilter filter;
    Reply<v1::Migration> each;
    // A watch begins by listing every match, a part at a time. The last name that this has looked at.
    std::string listed_to;
    bool listed = false;
    bool begun = false;
  };

  void on_migration(const Migration& migration) override;
  void begin(WatchId id, const absl::Status& status);
  void end_if_out_of_touch();
  void list_more(WatchId id);
  void tell(const Watch& watch, const Migration& migration) const;

  const Fleet& fleet_;
  const Barrier& barrier_;
  Calls& calls_;
  const Views& views_;
  std::map<WatchId, Watch> watches_;
  Alarm alarm_;
};

}  // namespace baton::control
