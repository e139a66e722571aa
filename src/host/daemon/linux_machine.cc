// Reads the identifiers that a copy of the machine's disk does not carry.
#include "host/daemon/linux_machine.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>

#include <fstream>
#include <set>
#include <sstream>

#include "base/disk_wait.h"
#include "base/log.h"
#include "hypervisor/disk/disk.h"

namespace baton::host {
namespace {

namespace fs = std::filesystem;

// One match is enough, and each is kept in the host's record.
constexpr int kMostMacAddresses = 8;
// In the run directory. No VM's name starts with a dot.
constexpr const char* kLockIdFile = ".lock-id";

// Empty if the file cannot be read.
std::string first_word(const fs::path& path) {
  std::string word;
  std::ifstream(path) >> word;
  return word;
}

std::string firmware_uuid(const fs::path& root) {
  std::string uuid = first_word(root / "sys/class/dmi/id/product_uuid");
  // Only root may read that, so the systemd unit passes a copy.
  const char* credentials = ::secure_getenv("CREDENTIALS_DIRECTORY");
  if (uuid.empty() && credentials) uuid = first_word(fs::path(credentials) / "product_uuid");
  // Firmware that has none reports all zeros or all ones.
  const auto only = [&](const char* digits) { return uuid.find_first_not_of(digits) == std::string::npos; };
  return only("0-") || only("fF-") ? "" : uuid;
}

// Empty unless the address is the card's own. Software chooses that of a virtual function, and the USB interface
// to a management controller often has the same one in every server.
std::string permanent_address(const fs::path& interface) {
  std::error_code ignored;
  const fs::path device = interface / "device";
  if (!exists(device, ignored) || exists(device / "physfn", ignored)) return {};
  if (read_symlink(device / "subsystem", ignored).filename() == "usb") return {};
  const bool unchanged = first_word(interface / "addr_assign_type") == "0";
  return first_word(interface / (unchanged ? "address" : "bonding_slave/perm_hwaddr"));
}

std::set<std::string> mac_addresses(const fs::path& root) {
  std::set<std::string> addresses;
  std::error_code ignored;
  for (const auto& interface : fs::directory_iterator(root / "sys/class/net", ignored)) {
    std::string address = permanent_address(interface.path());
    if (address.find_first_not_of("0:") != std::string::npos) addresses.insert(std::move(address));
  }
  return addresses;
}

// All that are not have one file in common: that of the first time namespace, or in a kernel without those, of the
// first user namespace. The kernel gives these fixed numbers.
bool is_isolated(const fs::path& root) {
  std::error_code ignored;
  const fs::path user = read_symlink(root / "proc/self/ns/user", ignored);
  const fs::path time = read_symlink(root / "proc/self/ns/time", ignored);
  return time.empty() ? !user.empty() && user != "user:[4026531837]" : time != "time:[4026531834]";
}

}  // namespace

KeptLockId::KeptLockId(const fs::path& data_dir, std::string host)
    : file_(data_dir / kLockIdFile), host_(std::move(host)) {
  // The name comes last, so that a line which was cut short does not count.
  std::string name;
  uint32_t id = 0;
  if (std::istringstream(hypervisor::Disk().read_small_file(file_)) >> id >> name && name == host_) *id_ = id;
}

void KeptLockId::set(uint32_t id) {
  if (id_->exchange(id) == id) return;
  // On a disk that is only slow, the write goes on.
  unless_disk_hangs(1s, [file = file_, latest = id_, host = host_] {
    hypervisor::Disk disk;
    return disk.with_lock(file, [&] {
      return disk.open(file, O_WRONLY | O_CREAT | O_TRUNC) &&
             disk.write(0, std::to_string(*latest) + ' ' + host + '\n');
    });
  });
}

LinuxMachine::LinuxMachine(const fs::path& root, const fs::path& run_dir, KeptLockId kept,
                           hypervisor::ProcessHypervisor& hypervisor, NetworkLevels levels)
    : hypervisor_(hypervisor),
      levels_(std::move(levels)),
      lock_id_file_(run_dir / kLockIdFile),
      kept_(std::move(kept)) {
  if (uint32_t id = 0; absl::SimpleAtoi(first_word(lock_id_file_), &id)) description_.set_lock_id(id);
  const fs::path boot_id = root / "proc/sys/kernel/random/boot_id";
  description_.set_boot_id(first_word(boot_id));
  if (description_.boot_id().empty()) throw std::runtime_error("cannot read " + boot_id.string() + "; mount /proc");
  description_.set_firmware_uuid(firmware_uuid(root));
  for (const std::string& address : mac_addresses(root)) {
    if (description_.mac_addresses_size() < kMostMacAddresses) description_.add_mac_addresses(address);
  }
  for (const std::string& file : hypervisor.locks().file_ids()) description_.add_lock_files(file);
  description_.set_process_scope(hypervisor::ProcessLocks::scope());
  description_.set_isolated(is_isolated(root));
  if (description_.firmware_uuid().empty() && description_.mac_addresses().empty()) {
    log::warning("no firmware UUID or network card identifies this machine, so after a reboot it must be fenced");
  }
}

void LinuxMachine::lock(uint32_t lock_id) {
  hypervisor_.locks().lock_as_agent(lock_id);
  if (first_word(lock_id_file_) == std::to_string(lock_id)) return;
  // The store has it too, so a run directory that is full is no reason to stop.
  std::ofstream(lock_id_file_) << lock_id << '\n';
}

}  // namespace baton::host
