// However a checkpoint is damaged, the VM that recovers has the right state.
#include "simulation/vm/state/checkpoint.h"

#include <fuzzer/FuzzedDataProvider.h>
#include <sys/mman.h>

#include <fstream>

#include "base/check.h"
#include "tests/fuzz/small_vm.h"

namespace baton::sim::fuzzing {
namespace {

// A whole checkpoint, and the journal that names it.
struct Original {
  Original() {
    VmState state(small_vm(), Keeping::kBytes);
    journal = state.fold_rules().at_boot();
    state.boot();
    state.become(5, journal);
    const hypervisor::CheckpointFiles files(std::filesystem::temp_directory_path(),
                                            VmName{"baton-fuzz-" + std::to_string(::getpid())});
    CheckpointWriter writer(state, files, 1, 5, journal);
    writer.allow(1_GiB);
    BATON_CHECK(writer.finish().empty());
    std::ifstream file(files.whole);
    bytes.assign(std::istreambuf_iterator<char>(file), {});
    std::filesystem::remove(files.whole);

    wire::Input named = make_input(wire::Input::CHECKPOINT, 0, writer.name());
    named.set_step(9);
    state.fold_rules().add(journal, named);
    digest = reference_digest(small_vm(), journal.step(), {named});
  }

  std::string bytes;
  wire::Fold journal;
  uint64_t digest = 0;
};

std::string damage(std::string bytes, FuzzedDataProvider& data) {
  if (data.ConsumeBool()) bytes.resize(data.ConsumeIntegralInRange<size_t>(0, 2 * bytes.size()));
  while (data.remaining_bytes() > 0) {
    const auto at = data.ConsumeIntegralInRange<size_t>(0, bytes.size());
    const std::string patch = data.ConsumeRandomLengthString();
    bytes.replace(at, patch.size(), patch);
  }
  return bytes;
}

void recover(FuzzedDataProvider& data) {
  static const Original kOriginal;
  const std::string bytes = damage(kOriginal.bytes, data);
  const Descriptor file{::memfd_create("checkpoint", 0)};
  BATON_CHECK(::write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes));

  VmState state(small_vm(), Keeping::kBytes);
  const bool loaded = load_checkpoint("/proc/" + std::to_string(::getpid()) + "/fd/" + std::to_string(file.get()),
                                      kOriginal.journal, state);
  BATON_CHECK(loaded == (bytes == kOriginal.bytes));
  if (!loaded) state.boot();
  state.become(kOriginal.journal.step(), kOriginal.journal);
  BATON_CHECK(state.digest() == kOriginal.digest && state.audit() == kOriginal.digest);
}

}  // namespace
}  // namespace baton::sim::fuzzing

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  FuzzedDataProvider data(bytes, size);
  baton::sim::fuzzing::recover(data);
  return 0;
}
