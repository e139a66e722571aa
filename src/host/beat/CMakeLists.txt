baton_library(baton_beat_keeper SOURCES keeper.cc USES baton_log baton_messages baton_vm_link)

baton_program(baton-beat SOURCES main.cc USES baton_storage_folder baton_vm_link fmt::fmt)
add_dependencies(baton_beat_keeper baton-beat)
