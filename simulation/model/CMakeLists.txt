baton_proto(baton_model_messages FILES baton/model.proto)

baton_library(baton_model
  SOURCES device.cc hypervisor.cc incoming.cc machine.cc memory.cc outgoing.cc process.cc process_destination.cc
          process_source.cc schedule.cc
  USES baton_base baton_model_messages baton_messages)
