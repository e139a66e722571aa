baton_library(baton_storage_folder SOURCES folder.cc mount_rules.cc storage_calls.cc USES baton_series baton_base absl::cleanup)
baton_library(baton_folder_storage SOURCES folder_storage.cc USES baton_storage_folder baton_vm_link)
baton_library(baton_mount_check SOURCES mount_check.cc USES baton_storage_folder fmt::fmt)
