cmake_minimum_required(VERSION 3.25)
project(SwitchoverExample LANGUAGES CXX)

find_package(BatonSwitchover 0.1 REQUIRED)
add_executable(example example.cc)
target_link_libraries(example PRIVATE baton::switchover)
