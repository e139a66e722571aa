// Each list of runs is written as the successor of the one that was read, so a stale read changes nothing.
#include "storage/registry.h"

#include "storage/claim_files.h"

namespace baton::storage {
namespace {

using Status = Result::Status;
using Run = claims::Runs::Run;

constexpr Duration kLookForProcessesEvery = 2s;

bool may_have(const Run& run, const VmName& vm, const claims::Holder& holder) {
  return run.registration() == holder.registration() ||
         (run.registration() > holder.registration() && std::ranges::count(run.adopted(), vm.value) > 0);
}

cluster::HostRun host_run(const std::string& host, uint64_t run) {
  cluster::HostRun message;
  message.set_host(host);
  message.set_run(run);
  return message;
}

cluster::ClaimObstacle refusal(const VmName& vm, const std::string& host, uint64_t run) {
  cluster::ClaimObstacle obstacle;
  *obstacle.mutable_claimed_by() = host_run(host, run);
  obstacle.set_why(fmt::format(
      "host {1} holds the claim on {0}, and may be running it. Start that host's agent, and see `baton vm list --state "
      "unrecorded`; or if that machine is powered off, `baton host fence {1} --run {2} --powered-off`",
      vm.value, host, run));
  return obstacle;
}

}  // namespace

cluster::ClaimObstacle storage_obstacle(std::string_view error) {
  cluster::ClaimObstacle obstacle;
  obstacle.set_why(fmt::format("waiting for the shared storage: {}", error));
  return obstacle;
}

Registry::Registry(Storage& storage, Listener& listener, HostName host, uint64_t seed, uint64_t claims_per_deletion)
    : storage_(storage),
      listener_(listener),
      host_(std::move(host)),
      last_token_(seed),
      claims_per_deletion_(claims_per_deletion),
      mount_(storage, seed, [&listener] { listener.on_registry_news(); }),
      pause_timer_(storage, host_, [&listener](const VmName& vm) { listener.on_claim_news(vm); }) {}

void Registry::begin(const ClusterId& cluster, Run run) {
  mount_.begin(cluster);
  run_ = std::move(run);
}

void Registry::drop_adopted(const VmName& vm) {
  dropped_.insert(vm.value);
  out_of_date_ = true;
}

Time Registry::advance(Time now) {
  if (!has_begun()) return kNever;
  const Time mount_due = mount_.advance(now);
  if (updating_ || !mount_.is_usable()) return mount_due;
  const Time next_look = std::min(watch_earlier_runs(now), registered_ ? former_name_.advance(now, run_) : kNever);
  if (is_up_to_date()) return std::min(next_look, mount_due);
  if (const Time due = retry_.due(now); now < due) return std::min(due, mount_due);
  updating_ = true;
  read_own_runs();
  return mount_due;
}

// An operator may end the processes that kept an earlier run of this boot on the list.
Time Registry::watch_earlier_runs(Time now) {
  const auto is_of_this_boot = [this](const Run& other) {
    return other.run() != run_.run() && other.machines(0).boot_id() == run_.machines(0).boot_id();
  };
  if (std::ranges::none_of(own_runs_.open(), is_of_this_boot)) return kNever;
  if (now < next_look_) return next_look_;
  out_of_date_ |= std::ranges::any_of(own_runs_.open(), [this](const Run& other) { return has_taken_over(other); });
  return next_look_ = now + kLookForProcessesEvery;
}

void Registry::read_own_runs() {
  storage_.read_newest(runs_folder(host_.value), 0,
                       lifetime_.guard([this](const Result& result) { on_own_runs(result); }));
}

void Registry::on_own_runs(const Result& result) {
  if (result.status == Status::kFailed) return finish_update(result.error);
  const std::string folder = runs_folder(host_.value);
  claims::Runs found;
  if (result.status == Status::kOk && !from_text(result.content, found)) {
    return finish_update(numbered(folder, result.number) + " is damaged");
  }
  if (!registered_) run_.set_registration(result.number + 1);
  auto& adopted = *run_.mutable_adopted();
  const auto is_dropped = [this](const std::string& vm) { return dropped_.contains(vm); };
  adopted.erase(std::remove_if(adopted.begin(), adopted.end(), is_dropped), adopted.end());
  out_of_date_ = false;

  claims::Runs runs;
  runs.set_written_by(host_.value);
  for (const Run& other : found.open()) {
    if (other.run() == run_.run()) {
      // Before it is registered, that entry is from a try whose outcome was unknown, and no claim names it.
      if (registered_) *runs.add_open() = run_;
    } else if (has_taken_over(other)) {
      inherit_locks(other);
    } else if (!fenced_.contains(other.run())) {
      *runs.add_open() = other;
    }
  }
  if (!registered_) *runs.add_open() = run_;
  storage_.create(numbered(folder, result.number + 1), to_text(runs),
                  lifetime_.guard([this, runs, number = result.number + 1](const Result& created) {
                    if (created.status == Status::kExists) return read_own_runs();
                    if (created.status != Status::kOk) return finish_update(created.error);
                    own_runs_ = runs;
                    last_listing_ = number;
                    mount_.set_registration(numbered(runs_folder(host_.value), run_.registration()));
                    if (!std::exchange(registered_, true)) ask_about_earlier_runs();
                    finish_update({});
                  }));
}

// The store forgets a fence after some more runs, and a claim on a deleted VM's name may need it long after that.
void Registry::ask_about_earlier_runs() {
  for (const Run& other : own_runs_.open()) {
    if (other.registration() >= run_.registration()) continue;
    ask_if_fenced(host_.value, other.run(), [this, run = other.run()](bool fenced) {
      if (!fenced) return;
      fenced_.insert(run);
      out_of_date_ = true;
    });
  }
}

bool Registry::has_taken_over(const Run& earlier) const {
  return earlier.registration() < run_.registration() &&
         std::ranges::all_of(earlier.machines(), [&](const cluster::Machine& machine) {
           return listener_.has_taken_over(RunNumber{earlier.run()}, machine);
         });
}

// For a run of another name. A host that is renamed keeps its lock id, on its disk.
bool Registry::had_this_machine(const cluster::Machine& machine) const {
  // Each name numbers its own runs.
  const RunNumber of_another_name{UINT64_MAX};
  return machine.lock_id() == run_.machines(0).lock_id() && listener_.has_taken_over(of_another_name, machine);
}

// A process keeps the locks that it started with, and the next run must look for it by those.
void Registry::inherit_locks(const Run& earlier) {
  if (run_.adopted().empty()) return;
  for (const cluster::Machine& machine : earlier.machines()) {
    if (std::ranges::count(run_.machines(), machine.lock_id(), &cluster::Machine::lock_id) > 0) continue;
    *run_.add_machines() = machine;
  }
}

void Registry::finish_update(std::string error) {
  updating_ = false;
  error_ = std::move(error);
  if (!error_.empty()) {
    out_of_date_ = true;
    retry_.on_failure();
  }
  listener_.on_registry_news();
}

uint64_t Registry::new_token() {
  if (++last_token_ == 0) ++last_token_;
  return last_token_;
}

void Registry::sign(claims::Holder& holder) const {
  holder.set_host(host_.value);
  holder.set_run(run_.run());
  holder.set_registration(run_.registration());
}

bool Registry::answers_for(const VmName& vm, const claims::Holder& holder) const {
  if (!host_.is(holder.host()) || holder.registration() > run_.registration()) return false;
  return std::ranges::none_of(own_runs_.open(), [&](const Run& run) {
    return run.registration() != run_.registration() && may_have(run, vm, holder);
  });
}

void Registry::prove_ended(const VmName& vm, const claims::Holder& holder, Verdict verdict) {
  storage_.read(end_file(vm, holder),
                lifetime_.guard([this, inquiry = Inquiry{vm, holder, std::move(verdict)}](const Result& result) {
                  if (result.status == Status::kFailed) return inquiry.verdict(storage_obstacle(result.error));
                  result.status == Status::kOk ? inquiry.verdict(std::nullopt) : read_runs(inquiry);
                }));
}

void Registry::read_runs(const Inquiry& inquiry) {
  storage_.read_newest(runs_folder(inquiry.holder.host()), 0,
                       lifetime_.guard([this, inquiry](const Result& result) { on_runs(inquiry, result); }));
}

void Registry::on_runs(const Inquiry& inquiry, const Result& result) {
  if (result.status == Status::kFailed) return inquiry.verdict(storage_obstacle(result.error));
  const std::string& host = inquiry.holder.host();
  claims::Runs runs;
  // A list from before the holder's run began says nothing of it.
  if (result.number < inquiry.holder.registration() || !from_text(result.content, runs)) {
    return inquiry.verdict(storage_obstacle("the newest file in " + runs_folder(host) + " is missing or damaged"));
  }
  if (host_.is(host) && result.number >= run_.registration()) own_runs_ = runs;
  const auto keeper =
      std::ranges::find_if(runs.open(), [&](const Run& run) { return may_have(run, inquiry.vm, inquiry.holder); });
  if (keeper == runs.open().end()) return inquiry.verdict(std::nullopt);

  const uint64_t run = keeper->run();
  // A process that only this agent could have is the one that it asks for, or else has ended.
  const bool is_this_run = keeper->registration() == run_.registration();
  // Its old list stays, since other claims may still name that run. After a reboot, no lock can bear the name out.
  const auto is_under_old_name = [&](const cluster::Machine& machine) {
    return (machine.boot_id() == run_.machines(0).boot_id() || former_name_.is(host)) && had_this_machine(machine);
  };
  const bool is_ours = host_.is(host) ? is_this_run : std::ranges::all_of(keeper->machines(), is_under_old_name);
  if (is_ours && keeper + 1 == runs.open().end()) return inquiry.verdict(std::nullopt);
  runs.mutable_open()->erase(keeper);
  runs.set_written_by(host_.value);
  ask_if_fenced(host, run, [this, inquiry, run, runs, number = result.number](bool fenced) {
    fenced ? record_fence(inquiry, number + 1, runs) : inquiry.verdict(refusal(inquiry.vm, inquiry.holder.host(), run));
  });
}

void Registry::ask_if_fenced(const std::string& host, uint64_t run, std::function<void(bool fenced)> on_answer) {
  auto& waiting = questions_[{host, run}];
  waiting.push_back(std::move(on_answer));
  if (waiting.size() == 1) listener_.ask_if_fenced(host_run(host, run));
}

// The fence then outlasts a restore of the store.
void Registry::record_fence(const Inquiry& inquiry, uint64_t number, const claims::Runs& without) {
  storage_.create(numbered(runs_folder(inquiry.holder.host()), number), to_text(without),
                  lifetime_.guard([this, inquiry](const Result& result) {
                    result.status == Status::kFailed ? inquiry.verdict(storage_obstacle(result.error))
                                                     : read_runs(inquiry);
                  }));
}

void Registry::on_fence_answer(const cluster::FenceAnswer& answer) {
  const auto question = questions_.extract({answer.run().host(), answer.run().run()});
  if (!question) return;
  for (const auto& waiting : question.mapped()) waiting(answer.fenced());
}

void Registry::repeat_questions() {
  for (const auto& [run, waiting] : questions_) listener_.ask_if_fenced(host_run(run.first, run.second));
}

}  // namespace baton::storage
