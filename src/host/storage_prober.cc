// Makes the read with which a start begins. That also fails where the host could not write.
#include "host/storage_prober.h"

#include "storage/claim_files.h"

namespace baton::host {
namespace {

constexpr size_t kMostReads = 64;

}  // namespace

void StorageProber::probe(const cluster::StorageProbe& question) {
  if (!registry_.error().empty()) return answer(question, registry_.error());
  if (!registry_.registered() || !is_valid_name(question.vm())) return;
  if (reading_.size() == kMostReads || !reading_.insert(question.vm()).second) return;
  auto on_result = [this, question](const storage::Result& result) {
    reading_.erase(question.vm());
    answer(question, result.error);
  };
  registry_.storage().read_newest(storage::claims_folder(VmName{question.vm()}), 0,
                                  lifetime_.guard(std::move(on_result)));
}

void StorageProber::answer(const cluster::StorageProbe& question, const std::string& error) {
  cluster::HostMessage message;
  *message.mutable_storage_probed() = question;
  message.mutable_storage_probed()->set_error(error);
  send_(std::move(message));
}

}  // namespace baton::host
