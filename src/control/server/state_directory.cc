// Each file is replaced whole, and ends in a checksum.
#include "control/server/state_directory.h"

#include <unistd.h>

#include <boost/asio/use_future.hpp>

#include "base/log.h"
#include "security/files.h"
#include "store/checksum.h"

namespace baton::control {
namespace {

constexpr Duration kFlushPatience = 2s;

}  // namespace

void prepare_state_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  // A disk that has turned read-only is no mistake in the settings, and the controller can serve without it.
  if (!error && ::access(directory.c_str(), W_OK) != 0 && errno != EROFS) error = {errno, std::generic_category()};
  if (!error) return;
  throw std::runtime_error("cannot use " + directory.string() + ": " + error.message() +
                           "; give --state-dir a directory that this controller may write in");
}

StateFile::StateFile(CoreThread& core, const std::filesystem::path& directory, const ClusterId& cluster,
                     std::string name)
    : core_(core), name_(std::move(name)), file_(directory / (cluster.value + "." + name_)) {}

std::string StateFile::load() const try {
  if (!exists(file_)) return "";
  std::string stored = security::read_file(file_);
  if (store::checksum_in(name_, stored) != store::Checksum::kRight) throw std::runtime_error("it fails its checksum");
  return store::without_checksum(name_, std::move(stored));
} catch (const std::runtime_error& error) {
  log::error("cannot read the kept " + name_ + ". Check this disk",
             {{"file", file_.string()}, {"error", error.what()}});
  return "";
}

void StateFile::save(std::string list, std::function<void(const std::string& error)> done) {
  boost::asio::post(writer_, [this, list = std::move(list), done = std::move(done)] {
    std::string failure;
    try {
      std::filesystem::create_directories(file_.parent_path());
      security::replace_file_durably(file_, store::with_checksum(name_, list), security::kPrivate);
    } catch (const std::runtime_error& error) {
      failure = error.what();
    }
    core_.run([done, failure] { done(failure); });
  });
}

void StateFile::flush() {
  boost::asio::post(writer_, boost::asio::use_future).wait_for(kFlushPatience);
}

}  // namespace baton::control
