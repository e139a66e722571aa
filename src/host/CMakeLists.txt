add_subdirectory(beat)
add_subdirectory(daemon)
add_subdirectory(kernel)

baton_library(baton_agent
  SOURCES ack_provoker.cc agent_consoles.cc beat/witness.cc
          agent.cc agent_actions.cc agent_chores.cc agent_identity.cc links.cc restart_check.cc session.cc
          storage_prober.cc streams.cc switchovers.cc vm_health.cc
  USES baton_migration baton_scheduler baton_qemu_settings)
