baton_proto(baton_model_messages FILES baton/model.proto)

baton_library(baton_model
  SOURCES device.cc guest.cc hypervisor.cc machine.cc memory.cc outgoing.cc process.cc receiver.cc schedule.cc sender.cc
  USES baton_handover baton_journal baton_model_messages baton_messages)
