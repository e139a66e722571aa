baton_library(baton_beat_keeper SOURCES keeper.cc USES baton_log baton_messages baton_vm_link)

# It uses no message, but Debian 13's linker takes standard templates from their archive, which then needs Protobuf.
baton_program(baton-beat SOURCES main.cc USES baton_storage_folder baton_vm_link fmt::fmt protobuf::libprotobuf)
add_dependencies(baton_beat_keeper baton-beat)
