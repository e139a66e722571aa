// Compares what clients are told of a host with the store's records and the host's processes.
#include "tests/simulator/checkers/reboot_checker.h"

#include <ranges>

#include "migration/ownership/record.h"

namespace baton::simulator {

void RebootChecker::on_host_shown(const v1::Host& host) {
  const std::string& name = host.spec().name();
  if (!host.safe_to_reboot()) {
    if (host.why_not_safe().empty()) world_.log.violate("reboot", "{} is not safe, and no reason is given", name);
    return;
  }
  if (host.cordons().empty() || host.state() != v1::Host::UP) {
    world_.log.violate("reboot", "{} is called safe, but is not both up and cordoned", name);
  }
  for (const v1::Cordon& cordon : host.cordons()) called_safe_[name].insert(cordon.name());
  if (!must_be_empty(name)) return;
  world_.log.reach("checker", "host safe to reboot");
  for (const auto& [vm, record] : world_.records.vms) {
    check_record(name, record);
    if (world_.host(HostName{name}).vms().find(VmName{vm})) report_process({HostName{name}, VmName{vm}});
  }
}

void RebootChecker::on_vm_record(const cluster::VmRecord& /*before*/, const cluster::VmRecord& after) {
  for (const std::string& host : called_safe_ | std::views::keys) {
    if (must_be_empty(host)) check_record(host, after);
  }
}

void RebootChecker::on_phase(const HostName& host, const Subject& subject, v1::Phase /*phase*/) {
  if (must_be_empty(host.value)) report_process({host, subject.vm});
}

void RebootChecker::on_run(const Place& place, const model::Snapshot& /*state*/, std::string_view /*from*/) {
  if (must_be_empty(place.host.value)) report_process(place);
}

bool RebootChecker::must_be_empty(const std::string& host) {
  const auto found = called_safe_.find(host);
  if (found == called_safe_.end()) return false;
  std::erase_if(found->second, [&](const std::string& cordon) { return !world_.records.has_cordon(host, cordon); });
  return !found->second.empty();
}

void RebootChecker::check_record(const std::string& host, const cluster::VmRecord& record) {
  if (!migration::names_host(record, HostName{host})) return;
  world_.log.violate("reboot", "{} was called safe to reboot, but the record of {} names it", host, record.name());
}

void RebootChecker::report_process(const Place& place) {
  world_.log.violate("reboot", "{} was called safe to reboot, but has a process of {}", place.host.value,
                     place.vm.value);
}

}  // namespace baton::simulator
