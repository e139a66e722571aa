// A host that was called safe to reboot holds nothing of any VM, and gets nothing for as long as it keeps a cordon that
// it had at the time.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

class RebootChecker final : public Witness {
 public:
  explicit RebootChecker(World& world) : world_(world) { world.witnesses.add(*this); }

  void on_host_shown(const v1::Host& host) override;
  // Each way in which a record comes to name a host, or a process to begin on it.
  void on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) override;
  void on_phase(const HostName& host, const Subject& subject, v1::Phase phase) override;
  void on_run(const Place& place, const model::Snapshot& state, std::string_view from) override;

 private:
  bool must_be_empty(const std::string& host);
  void check_record(const std::string& host, const cluster::VmRecord& record);
  void report_process(const Place& place);

  World& world_;
  // By host: the cordons that it had when it was called safe.
  std::map<std::string, std::set<std::string>> called_safe_;
};

}  // namespace baton::simulator
