baton_library(baton_study SOURCES cases.cc ideal.cc oracle.cc study.cc USES baton_simulator)

add_executable(baton-study main.cc)
target_link_libraries(baton-study PRIVATE baton_study CLI11::CLI11)

baton_test(study_test SLOW SOURCES oracle_test.cc study_test.cc USES baton_study)
string(COMPARE NOTEQUAL "${BATON_SANITIZE}" "" sanitized)
target_compile_definitions(study_test PRIVATE BATON_SANITIZED=${sanitized})
