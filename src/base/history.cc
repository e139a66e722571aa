// Writes history events as lines of JSON.
#include "base/history.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/scheduling.h"
#include "base/system_error.h"

namespace baton {

namespace {

// A write takes microseconds unless it meets a stalled writer. Each process on a pause's path may wait once.
constexpr Duration kLongestWait = 5ms;

constexpr size_t kMostHeldBytes = 16384;

std::string line_of(Time at, std::string_view event, std::span<const History::Field> fields) {
  nlohmann::ordered_json object{{"t", to_seconds(at.time_since_epoch())}, {"ev", event}};
  for (const History::Field& field : fields) {
    std::visit(
        [&slot = object[std::string(field.name)]]<typename Value>(const Value& value) {
          if constexpr (std::is_same_v<Value, Time>) {
            slot = to_seconds(value.time_since_epoch());
          } else {
            slot = value;
          }
        },
        field.value);
  }
  return object.dump() + '\n';
}

// A history that cannot be written must not harm the VM. The checker will notice the gap.
void append(const Descriptor& file, std::string_view lines) {
  [[maybe_unused]] const ssize_t written = ::write(file.get(), lines.data(), lines.size());
}

// A late file is locked before anything is written to it, and for as long as its process lives.
void adopt_if_orphaned(const std::filesystem::path& path, const Descriptor& shared) {
  const Descriptor file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  struct stat status {};
  if (::fstat(file.get(), &status) != 0 || status.st_size == 0 || ::flock(file.get(), LOCK_EX | LOCK_NB) != 0) return;
  if (::fstat(file.get(), &status) != 0 || status.st_nlink == 0) return;
  std::string text(status.st_size, ' ');
  if (::read(file.get(), text.data(), text.size()) != status.st_size) return;
  text.erase(text.rfind('\n') + 1);
  append(shared, text.erase(0, text.find('{')));
  ::unlink(path.c_str());
}

}  // namespace

class History::Writer {
 public:
  explicit Writer(const std::string& path)
      : late_folder_(path + ".late"), file_(::open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600)) {
    if (!file_) throw_system_error("cannot open the history file " + path);
    thread_ = std::thread([this] { run(); });
  }
  ~Writer() {
    add("");
    {
      const std::lock_guard lock(mutex_);
      stopping_ = true;
    }
    has_work_.notify_one();
    thread_.join();
  }

  void allow_waiting(bool allowed) { may_wait_ = allowed; }

  void hold(const std::string& line) {
    std::unique_lock lock(mutex_);
    held_ += line;
    if (held_.size() < kMostHeldBytes) return;
    lock.unlock();
    add("");
  }

  void add(const std::string& line) {
    std::unique_lock lock(mutex_);
    const std::string lines = std::exchange(held_, {}) + line;
    if (lines.empty()) return;
    if (may_wait_ && unwritten_.empty()) {
      lock.unlock();
      return append(file_, lines);
    }
    unwritten_ += lines;
    const uint64_t end = added_ += lines.size();
    if (late_file_) return append(late_file_, lines);
    has_work_.notify_one();
    if (has_written_.wait_for(lock, kLongestWait, [&] { return written_ >= end; }) || late_file_) return;
    ::mkdir(late_folder_.c_str(), 0700);
    late_path_ = late_folder_ + "/XXXXXX";
    late_file_ = Descriptor{::mkostemp(late_path_.data(), O_CLOEXEC)};
    ::flock(late_file_.get(), LOCK_EX);
    late_begins_ = written_;
    append(late_file_, unwritten_);
  }

  void flush() {
    add("");
    std::unique_lock lock(mutex_);
    const uint64_t end = added_;
    has_written_.wait(lock, [&] { return written_ >= end; });
  }

 private:
  void run() {
    // A pause waits for it; and while it holds the file's lock, so does every other writer.
    set_haste(Haste::kWatchdog);
    std::unique_lock lock(mutex_);
    while (true) {
      has_work_.wait(lock, [this] { return stopping_ || !unwritten_.empty(); });
      if (unwritten_.empty()) return;
      const std::string lines = unwritten_;
      lock.unlock();
      append(file_, lines);
      lock.lock();
      on_written(lines.size());
      lock.unlock();
      has_written_.notify_all();
      adopt_orphans();
      lock.lock();
    }
  }

  void on_written(size_t bytes) {
    unwritten_.erase(0, bytes);
    const auto offset = static_cast<off_t>(std::exchange(written_, written_ + bytes) - late_begins_);
    if (!late_file_) return;
    if (unwritten_.empty()) {
      ::unlink(late_path_.c_str());
      late_file_ = {};
      return;
    }
    const std::string blanks(bytes, ' ');
    [[maybe_unused]] const ssize_t blanked = ::pwrite(late_file_.get(), blanks.data(), bytes, offset);
  }

  void adopt_orphans() const {
    std::error_code error;
    for (std::filesystem::directory_iterator each(late_folder_, error), end; !error && each != end;
         each.increment(error))
      adopt_if_orphaned(each->path(), file_);
  }

  const std::string late_folder_;
  const Descriptor file_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable has_written_;
  std::atomic<bool> may_wait_ = false;
  // Lines that go with the next.
  std::string held_;
  // Whole lines, which stay here while they are being written; and counts of bytes.
  std::string unwritten_;
  uint64_t added_ = 0;
  uint64_t written_ = 0;
  // While it is open, it has all that is unwritten, after blanks for what has been written since `late_begins_`.
  Descriptor late_file_;
  uint64_t late_begins_ = 0;
  std::string late_path_;
  bool stopping_ = false;
  std::thread thread_;
};

History::History(const std::string& path) : writer_(path.empty() ? nullptr : std::make_shared<Writer>(path)) {}

void History::flush() const {
  if (writer_) writer_->flush();
}

void History::record(Time at, std::string_view event, std::span<const Field> fields) const {
  if (writer_) writer_->add(line_of(at, event, fields));
}

void History::record_with_next(Time at, std::string_view event, std::initializer_list<Field> fields) const {
  if (writer_) writer_->hold(line_of(at, event, fields));
}

void History::allow_waiting(bool allowed) const {
  if (writer_) writer_->allow_waiting(allowed);
}

}  // namespace baton
