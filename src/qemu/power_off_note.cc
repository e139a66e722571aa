// Writes the end file of the holder that stands for this process in the VM's newest claim.
#include "qemu/power_off_note.h"

#include <sched.h>

#include <thread>

#include "base/log.h"
#include "base/scheduling.h"
#include "storage/claim_files.h"
#include "storage/folder/folder.h"
#include "storage/holders.h"

namespace baton::qemu {
namespace {

// An agent that was adopting the process may yet name it in a later claim, and die.
constexpr Duration kLookAgainAfter = 1s;

void complain(const VmName& vm, const std::exception& error) {
  log::warning("cannot note the guest's power-off on the storage", {{"vm", vm.value}, {"why", error.what()}});
}

[[noreturn]] void keep_writing(const hypervisor::VmArguments& arguments, const vm::Standing& standing) {
  set_haste(Haste::kNone);
  // It changes the umask.
  ::unshare(CLONE_FS);
  for (bool complained = false;; std::this_thread::sleep_for(kLookAgainAfter)) {
    try {
      write_power_off_note(arguments, standing);
    } catch (const std::exception& error) {
      if (!std::exchange(complained, true)) complain(arguments.vm, error);
    }
  }
}

}  // namespace

void write_power_off_note(const hypervisor::VmArguments& arguments, const vm::Standing& standing) {
  const storage::Folder folder(arguments.image_dir.parent_path());
  folder.require(ClusterId{standing.identity().cluster_id()});
  const std::optional<std::string> text = folder.series(storage::claims_folder(arguments.vm)).newest_claim(0).content;
  claims::Claim claim;
  if (!text || !storage::from_text(*text, claim)) return;
  claims::End end;
  end.set_powered_off(true);
  end.set_obeyed_button(standing.obeyed_button());
  for (const claims::Holder& holder : claim.holders()) {
    const std::string name = storage::end_file(arguments.vm, holder);
    if (storage::is_same_process(holder, storage::holder_of(standing)) && !folder.read(name))
      folder.create(name, storage::to_text(end));
  }
}

void note_power_off(const hypervisor::VmArguments& arguments, const vm::Standing& standing) try {
  std::thread(keep_writing, arguments, standing).detach();
} catch (const std::system_error& error) {
  complain(arguments.vm, error);
}

}  // namespace baton::qemu
