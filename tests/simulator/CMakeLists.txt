baton_library(baton_memory_store SOURCES memory_store.cc USES baton_model)
target_include_directories(baton_memory_store PUBLIC ${PROJECT_SOURCE_DIR})
baton_test(memory_store_test SOURCES memory_store_test.cc USES baton_memory_store)
