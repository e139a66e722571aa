// One save is under way at a time, and one that fails is repeated.
#include "control/revocations/kept_revocations.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "control/requests/calls.h"

namespace baton::control {
namespace {

constexpr Duration kRetryEvery = 500ms;
// Less than the command line allows its first try, so that it learns why and goes on to another controller.
constexpr Duration kPatience = 1s;

Names lines_of(const std::string& list) {
  return absl::StrSplit(list, '\n', absl::SkipEmpty());
}

}  // namespace

KeptRevocations::KeptRevocations(Context& context, KeptFile* file)
    : context_(context),
      file_(file),
      alarm_(context.timers, [this] { on_alarm(); }),
      inherited_(context.options.kept_revocations),
      list_(inherited_) {
  context.fleet.add_listener(*this);
  enforce();
}

void KeptRevocations::when_saved(std::function<void(const absl::Status&)> then) {
  if (saved_version_ == version_) return then(absl::OkStatus());
  waiters_.push_back({version_, context_.now() + kPatience, std::move(then)});
  alarm_.ring_within(kRetryEvery);
}

void KeptRevocations::on_revocations() {
  if (!has_read_store_) return;
  enforce();
  if (!file_) return;
  std::string list = absl::StrJoin(lines_of(revocation_list(context_.fleet) + inherited_), "\n");
  if (list == list_) return;
  list_ = std::move(list);
  ++version_;
  save();
}

void KeptRevocations::on_caught_up() {
  if (has_read_store_ || !context_.fleet.ready()) return;
  has_read_store_ = true;
  on_revocations();
  if (!inherited_.empty()) alarm_.ring_soon();
}

void KeptRevocations::on_alarm() {
  if (has_read_store_ && !inherited_.empty() && !lost_.restore_kept(inherited_)) {
    inherited_.clear();
    on_revocations();
  }
  save();
  answer_waiters();
  if (!inherited_.empty() || !waiters_.empty()) alarm_.ring_within(kRetryEvery);
}

void KeptRevocations::enforce() {
  Names names = lost_.names_lost_from(inherited_);
  for (const auto& [name, revocation] : context_.fleet.revocations()) names.insert(name);
  context_.network.set_revoked({names.begin(), names.end()}, revocation_list(context_.fleet));
}

void KeptRevocations::save() {
  if (saved_version_ == version_ || std::exchange(saving_, true)) return;
  file_->save(list_, [this, version = version_](const std::string& error) {
    saving_ = false;
    if (std::exchange(error_, error) != error && !error.empty()) {
      context_.observer.on_note("revocations_not_saved", context_.options.name, error);
    }
    if (!error.empty()) return alarm_.ring_within(kRetryEvery);
    saved_version_ = version;
    save();
    answer_waiters();
  });
}

void KeptRevocations::answer_waiters() {
  while (!waiters_.empty()) {
    const bool is_saved = waiters_.front().version <= saved_version_;
    if (!is_saved && context_.now() < waiters_.front().give_up_at) return;
    const auto then = std::move(waiters_.front().then);
    waiters_.pop_front();
    then(is_saved ? absl::OkStatus()
                  : ask_again(fmt::format("the change is in force, but controller {} cannot keep it in its --state-dir "
                                          "({}), so a restore could undo it; repair that disk",
                                          context_.options.name, error_.empty() ? "no answer" : error_)));
  }
}

}  // namespace baton::control
