baton_library(baton_storage_folder SOURCES folder.cc USES baton_base)
baton_library(baton_folder_storage SOURCES folder_storage.cc USES baton_storage_folder baton_vm_link)
baton_library(baton_mount_check SOURCES mount_check.cc USES baton_storage_folder fmt::fmt)
