// Answers on the shared storage for the name that this machine had before a rename.
//
// A later run of a host takes its forerunner off the list, which shows that all the processes that it did not adopt
// have ended. A former name has no later run, so this writes what one would have.
#pragma once

#include "base/ids.h"
#include "base/lifetime.h"
#include "base/units.h"
#include "baton/claims.pb.h"
#include "storage/storage.h"

namespace baton::storage {

class FormerName {
 public:
  // `has_taken_over`: each process with those locks has ended, or has been adopted by this agent.
  FormerName(Storage& storage, HostName host, std::function<bool(const cluster::Machine&)> has_taken_over,
             std::function<void()> on_news)
      : storage_(storage),
        host_(std::move(host)),
        has_taken_over_(std::move(has_taken_over)),
        on_news_(std::move(on_news)) {}

  // It is only a hint, which this checks against that name's list.
  void set(std::string name) { name_ = std::move(name); }
  bool is(const std::string& name) const { return name == name_; }
  // Call at the time that it returns, and after any news. `own` is this agent's run, which must outlive this.
  Time advance(Time now, const claims::Runs::Run& own);

 private:
  void on_runs(const Result& result, const claims::Runs::Run& own);
  void finish(bool is_written, int adopted);

  Storage& storage_;
  const HostName host_;
  const std::function<bool(const cluster::Machine&)> has_taken_over_;
  const std::function<void()> on_news_;
  std::string name_;
  // How many adopted VMs this run had when the list was last right. That number only falls.
  int written_for_ = -1;
  bool calling_ = false;
  Time next_try_ = Time::min();
  Lifetime lifetime_;
};

}  // namespace baton::storage
