baton_test(claimant_test SOURCES claimant_test.cc guest_mark_test.cc mount_test.cc old_claims_test.cc USES baton_claims)
add_subdirectory(folder)
