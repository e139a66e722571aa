baton_test(model_test SOURCES model_test.cc USES baton_model)
