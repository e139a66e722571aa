// One save is under way at a time, and one that fails is repeated.
#include "control/restore/kept_copy.h"

namespace baton::control {
namespace {

constexpr Duration kRetryEvery = 500ms;
// Less than the command line allows its first try, so that it learns why and goes on to another controller.
constexpr Duration kPatience = 1s;

}  // namespace

KeptCopy::KeptCopy(Context& context, KeptFile* file, std::string failure, std::function<std::string()> content)
    : context_(context),
      file_(file),
      failure_(std::move(failure)),
      content_(std::move(content)),
      alarm_(context.timers, [this] { on_alarm(); }) {}

void KeptCopy::on_change() {
  if (!file_) return;
  ++version_;
  save();
}

void KeptCopy::when_saved(Done done) {
  if (saved_version_ == version_) return done("");
  waiters_.push_back({version_, context_.now() + kPatience, std::move(done)});
  alarm_.ring_within(kRetryEvery);
}

void KeptCopy::on_alarm() {
  save();
  answer_waiters();
  if (!waiters_.empty()) alarm_.ring_within(kRetryEvery);
}

void KeptCopy::save() {
  if (saved_version_ == version_ || std::exchange(saving_, true)) return;
  file_->save(content_(), [this, version = version_](const std::string& error) {
    saving_ = false;
    if (std::exchange(error_, error) != error && !error.empty())
      context_.observer.on_note(failure_, context_.options.name, error);
    if (!error.empty()) return alarm_.ring_within(kRetryEvery);
    saved_version_ = version;
    save();
    answer_waiters();
  });
}

void KeptCopy::answer_waiters() {
  while (!waiters_.empty()) {
    const bool is_saved = waiters_.front().version <= saved_version_;
    if (!is_saved && context_.now() < waiters_.front().give_up_at) return;
    const Done done = std::move(waiters_.front().done);
    waiters_.pop_front();
    done(is_saved ? "" : error_.empty() ? "no answer" : error_);
  }
}

}  // namespace baton::control
