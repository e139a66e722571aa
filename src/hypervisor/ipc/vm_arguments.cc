// Parses the command line, and sets up signals.
#include "hypervisor/ipc/vm_arguments.h"

#include <getopt.h>

#include <array>
#include <csignal>

namespace baton::hypervisor {

VmArguments parse_vm_arguments(int argc, char** argv) {
  static constexpr std::array<option, 9> kOptions{{{"vm", required_argument, nullptr, 'v'},
                                                   {"host", required_argument, nullptr, 'o'},
                                                   {"run-dir", required_argument, nullptr, 'r'},
                                                   {"data-dir", required_argument, nullptr, 'd'},
                                                   {"history", required_argument, nullptr, 'h'},
                                                   {"image-dir", required_argument, nullptr, 'i'},
                                                   {"vfio", required_argument, nullptr, 'p'},
                                                   {"feature", required_argument, nullptr, 'f'}}};
  VmArguments arguments;
  int letter = 0;
  while ((letter = ::getopt_long(argc, argv, "", kOptions.data(), nullptr)) != -1 && letter != '?') {
    if (letter == 'v') arguments.vm.value = optarg;
    if (letter == 'o') arguments.host.value = optarg;
    if (letter == 'r') arguments.run_dir = optarg;
    if (letter == 'd') arguments.data_dir = optarg;
    if (letter == 'h') arguments.history = optarg;
    if (letter == 'i') arguments.image_dir = optarg;
    if (letter == 'p') arguments.vfio_devices.emplace_back(optarg);
    if (letter == 'f') arguments.features.insert(optarg);
  }
  if (letter == '?' || !is_valid_name(arguments.vm.value)) {
    std::fprintf(stderr, "%s is a part of a VM, which baton-host starts. See `baton vm --help`.\n", argv[0]);
    std::exit(2);
  }
  return arguments;
}

void ignore_harmless_signals() {
  for (const int signal : {SIGHUP, SIGPIPE, SIGXFSZ}) std::signal(signal, SIG_IGN);
}

}  // namespace baton::hypervisor
