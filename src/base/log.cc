// Makes each line's JSON, and hands it to spdlog.
#include "base/log.h"

#include <spdlog/async.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <thread>

namespace baton::log {
namespace {

constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn, spdlog::level::err};

struct Log {
  Log() { logger.set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",%v)", spdlog::pattern_time_type::utc); }

  spdlog::logger logger{"baton", std::make_shared<spdlog::sinks::stderr_sink_mt>()};
  // It has the same sink.
  std::shared_ptr<spdlog::logger> background;
  std::shared_ptr<spdlog::details::thread_pool> writer;
  nlohmann::ordered_json origin = nlohmann::ordered_json::object();
};

// Never destroyed, since other threads may log while the process exits.
Log& the_log() {
  static Log* const log = new Log;
  return *log;
}

spdlog::level::level_enum to_spdlog(Level level) {
  return kLevels.at(static_cast<size_t>(level));
}

}  // namespace

void start(std::string_view program, std::string_view name, std::string_view level) {
  const auto parsed = spdlog::level::from_str(std::string{level});
  if (std::ranges::find(kLevels, parsed) == kLevels.end()) {
    throw std::invalid_argument("unknown log level '" + std::string{level} + "': use debug, info, warning or error");
  }
  the_log().logger.set_level(parsed);
  the_log().origin = {{"program", program}, {"name", name}};
}

void write_in_background() {
  constexpr size_t kMostWaiting = 2048;
  const auto writer = std::make_shared<spdlog::details::thread_pool>(kMostWaiting, 1);
  Log& log = the_log();
  log.background = std::make_shared<spdlog::async_logger>("baton", log.logger.sinks().front(), writer,
                                                          spdlog::async_overflow_policy::overrun_oldest);
  log.background->set_level(log.logger.level());
  log.writer = writer;
}

void flush() {
  const Log& log = the_log();
  if (!log.writer) return;
  // Once this has left the queue, every line before it has been written.
  log.background->flush();
  const auto give_up = std::chrono::steady_clock::now() + std::chrono::seconds{2};
  while (log.writer->queue_size() > 0 && std::chrono::steady_clock::now() < give_up) {
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }
}

bool enabled(Level level) {
  return the_log().logger.should_log(to_spdlog(level));
}

void write(Level level, std::string_view message, std::span<const Field> fields) {
  if (!enabled(level)) return;
  nlohmann::ordered_json line = the_log().origin;
  line["message"] = message;
  for (const Field& field : fields) {
    std::visit([&](auto value) { line[std::string{field.name}] = value; }, field.value);
  }
  // A field may quote a peer, whose text need not be UTF-8.
  const std::string text = line.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
  spdlog::logger& logger = the_log().writer ? *the_log().background : the_log().logger;
  // The pattern has already opened the object.
  logger.log(to_spdlog(level), spdlog::string_view_t{text.data() + 1, text.size() - 1});
}

}  // namespace baton::log
