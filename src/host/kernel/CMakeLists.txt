baton_library(baton_kernel_features SOURCES features.cc USES baton_base Threads::Threads)
