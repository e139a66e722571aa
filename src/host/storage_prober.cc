// Makes the read with which a start begins, and for a boot its other checks. That read also fails where the host could
// not write.
#include "host/storage_prober.h"

#include "qemu/settings/images.h"
#include "qemu/settings/settings.h"
#include "storage/claim_files.h"
#include "storage/guest_mark.h"

namespace baton::host {
namespace {

constexpr size_t kMostReads = 64;
constexpr size_t kMostInspections = 1024;
// A controller repeats its question every half second, and waits for two.
constexpr int kMostTimesAsked = 3;

std::vector<std::string> names_of_images(const v1::QemuSettings& settings) {
  std::vector<std::string> images;
  for (const qemu::NamedImage& image : qemu::images_of(settings)) images.push_back(image.name);
  return images;
}

}  // namespace

void StorageProber::probe(const cluster::StorageProbe& question, const v1::VmSpec& spec) {
  if (!registry_.error().empty()) return answer(question, registry_.error());
  if (!registry_.registered() || !is_valid_name(question.vm())) return;
  const bool boots = question.to_boot().name() == question.vm();
  // A boot would wait for the verdict on the mount too.
  if (const storage::Mount& mount = registry_.mount(); boots && !mount.doubt().empty())
    return mount.is_copy() ? answer(question, mount.doubt()) : void();
  if (reading_.size() == kMostReads || !reading_.insert(question.vm()).second) return;
  const v1::QemuSettings& settings = (boots ? question.to_boot().spec() : spec).qemu();
  auto on_result = [this, question, boots, images = names_of_images(settings)](const storage::Result& result) {
    boots&& result.error.empty() ? check_boot(question, images) : go_on(question, result.error, images);
  };
  registry_.storage().read_newest_claim(storage::claims_folder(VmName{question.vm()}), 0,
                                        lifetime_.guard(std::move(on_result)));
}

void StorageProber::check_boot(const cluster::StorageProbe& question, std::vector<std::string> images) {
  if (!storage::has_writable_disk(question.to_boot().spec())) return go_on(question, "", std::move(images));
  auto on_checked = [this, question, images = std::move(images)](const storage::MarkCheck& found) {
    go_on(question, found.error, images);
  };
  storage::check_marks(registry_, question.to_boot(), lifetime_.guard(std::move(on_checked)));
}

void StorageProber::look_for_run(const cluster::StorageProbe& question) {
  if (!registry_.error().empty()) return answer(question, registry_.error());
  if (!registry_.registered() || !is_valid_name(question.run().host())) return;
  const std::string path = storage::numbered(storage::runs_folder(question.run().host()), question.registration());
  if (reading_.size() == kMostReads || !reading_.insert(path).second) return;
  auto on_result = [this, reply = question, path](const storage::Result& result) mutable {
    reading_.erase(path);
    claims::Runs runs;
    const bool lists_others = storage::from_text(result.content, runs) &&
                              std::ranges::count(runs.open(), reply.run().run(), &claims::Runs::Run::run) == 0;
    reply.set_run_is_missing(result.status == storage::Result::Status::kAbsent || lists_others);
    // It may be this host that has the copy, or that was missed in a move. So the others are to look at it again.
    if (reply.run_is_missing() &&
        std::exchange(unseen_runs_[reply.run().host()], reply.run().run()) != reply.run().run()) {
      registry_.list_again();
      registry_.listener().on_registry_news();
    }
    answer(reply, result.error);
  };
  registry_.storage().read(path, lifetime_.guard(std::move(on_result)));
}

void StorageProber::go_on(const cluster::StorageProbe& question, const std::string& error,
                          std::vector<std::string> images) {
  if (!error.empty() || images.empty()) {
    reading_.erase(question.vm());
    // A process that hangs, or is of 0.3.0, does not answer. So the question is answered without it in the end.
    const auto awaited = inspecting_.extract(question.vm());
    const int times = awaited && awaited.mapped().first.id() == question.id() ? awaited.mapped().second + 1 : 1;
    vm::Command inspect;
    inspect.mutable_inspect();
    if (!error.empty() || !question.has_blocker() || times == kMostTimesAsked ||
        !ask_process_(VmName{question.vm()}, std::move(inspect)))
      return answer(question, error);
    if (inspecting_.size() == kMostInspections) inspecting_.erase(inspecting_.begin());
    inspecting_[question.vm()] = {question, times};
    return;
  }
  const std::string path = fmt::format("{}/{}", qemu::kImageFolder, images.back());
  images.pop_back();
  auto on_result = [this, question, path, images = std::move(images)](const storage::Result& result) {
    if (result.status != storage::Result::Status::kAbsent) return go_on(question, result.error, images);
    cluster::StorageProbe answer = question;
    answer.mutable_blocker()->set_reason(v1::REASON_VM_BLOCKED);
    answer.mutable_blocker()->set_detail(path + " is missing from the shared storage, so no other host can open it");
    answer.mutable_blocker()->set_advice("put that file back, or stop the guest");
    go_on(answer, path + " is missing", {});
  };
  registry_.storage().look_for(path, lifetime_.guard(std::move(on_result)));
}

void StorageProber::on_inspected(const VmName& vm, const vm::Event& event) {
  auto awaited = inspecting_.extract(vm.value);
  if (!awaited) return;
  awaited.mapped().first.set_vfio_stop_us(event.vfio_stop_us());
  awaited.mapped().first.set_vfio_start_us(event.vfio_start_us());
  if (!event.inspected().empty()) {
    v1::Failure& blocker = *awaited.mapped().first.mutable_blocker();
    blocker.set_reason(v1::REASON_VM_BLOCKED);
    blocker.set_could_restart(event.rejected());
    blocker.set_detail(event.inspected());
    blocker.set_advice(event.remedy());
  }
  answer(awaited.mapped().first, "");
}

void StorageProber::raise_mark(const cluster::StorageProbe& question) {
  // A question is repeated until its answer has arrived.
  if (question.id() == raised_.id()) return answer(raised_, raised_.error());
  if (raising_.contains(question.vm()) && raising_.at(question.vm()).id() == question.id()) return;
  vm::Command command;
  command.set_raise_mark(question.mark());
  if (!ask_process_(VmName{question.vm()}, std::move(command))) return answer(question, "the VM does not run here");
  if (raising_.size() == kMostInspections) raising_.clear();
  raising_[question.vm()] = question;
}

void StorageProber::on_mark_raised(const VmName& vm, uint64_t mark) {
  auto awaited = raising_.extract(vm.value);
  if (!awaited) return;
  raised_ = std::move(awaited.mapped());
  raised_.set_mark(mark);
  if (mark == 0) raised_.set_error("the VM's process could not raise the mark");
  answer(raised_, raised_.error());
}

void StorageProber::answer(const cluster::StorageProbe& question, const std::string& error) {
  cluster::HostMessage message;
  *message.mutable_storage_probed() = question;
  message.mutable_storage_probed()->set_error(error);
  message.mutable_storage_probed()->clear_to_boot();
  send_(std::move(message));
}

}  // namespace baton::host
