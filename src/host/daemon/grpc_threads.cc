// gRPC 1.51 starts an idle thread for each core, up to 32, and has no setting for it. An agent has one stream, and a
// test machine runs hundreds of agents. So baton-host supplies the two functions through which gRPC counts cores.
#include <grpc/support/cpu.h>

unsigned gpr_cpu_num_cores() {
  return 1;
}

unsigned gpr_cpu_current_cpu() {
  return 0;
}
