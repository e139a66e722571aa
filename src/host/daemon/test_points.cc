// Claims a token, and waits for the runner's order.
#include "host/daemon/test_points.h"

#include <fmt/format.h>

#include <boost/asio/local/stream_protocol.hpp>

#include "host/daemon/names.h"

namespace baton::host {

TestPoints::TestPoints(std::filesystem::path directory, HostName host)
    : directory_(std::move(directory)), host_(std::move(host)) {}

TestPoints::Order TestPoints::reach(const Observer::Subject& subject, v1::Phase phase) const {
  if (directory_.empty()) return Order::kNotHeld;
  for (const std::string_view whom : {name_of(subject.role), std::string_view{host_.value}}) {
    const std::string token = fmt::format("{}-{}", whom, name_of(phase));
    if (::unlink((directory_ / token).c_str()) != 0) continue;
    const std::string answer =
        ask_runner(fmt::format("{} {} {} {} {} {} {}", token, host_.value, name_of(subject.role), name_of(phase),
                               subject.vm.value, attempt_label(subject.vm, subject.attempt), subject.peer.value));
    return answer == "corrupt" ? Order::kCorrupt : Order::kGo;
  }
  return Order::kNotHeld;
}

// Empty if the runner is not there, or is silent.
std::string TestPoints::ask_runner(const std::string& question) const {
  using boost::asio::local::stream_protocol;
  stream_protocol::iostream runner;
  runner.expires_after(5s);
  runner.connect(stream_protocol::endpoint{(directory_ / "runner.sock").string()});
  runner << question << std::endl;
  std::string answer;
  std::getline(runner, answer);
  return answer;
}

}  // namespace baton::host
