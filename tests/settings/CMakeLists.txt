baton_test(settings_test SOURCES flags_test.cc quantities_test.cc USES baton_settings)
