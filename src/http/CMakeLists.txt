find_package(prometheus-cpp REQUIRED)

baton_library(baton_http
  SOURCES http_server.cc metrics_server.cc
  USES baton_base baton_log baton_security baton_version prometheus-cpp::core OpenSSL::SSL Boost::headers Threads::Threads)
