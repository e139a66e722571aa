baton_proto(baton_journal_messages FILES baton/journal_claim.proto)

# It has no I/O, so VMs with and without bytes share it.
baton_library(baton_journal
  SOURCES calls.cc journal.cc part.cc search.cc
  USES baton_base baton_journal_messages baton_vm_messages)
