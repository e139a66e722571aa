// The file has the lines of the mirror, and those of the last run that the store has yet to be given.
#include "control/revocations/kept_revocations.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "control/requests/calls.h"

namespace baton::control {
namespace {

constexpr Duration kRetryEvery = 500ms;

Names lines_of(const std::string& list) {
  return absl::StrSplit(list, '\n', absl::SkipEmpty());
}

}  // namespace

KeptRevocations::KeptRevocations(Context& context, KeptFile* file)
    : context_(context),
      copy_(context, file, "revocations_not_saved", [this] { return list_; }),
      alarm_(context.timers, [this] { on_alarm(); }),
      inherited_(context.options.kept_revocations),
      list_(inherited_) {
  context.fleet.add_listener(*this);
  enforce();
}

void KeptRevocations::when_saved(std::function<void(const absl::Status&)> then) {
  copy_.when_saved([this, then = std::move(then)](const std::string& error) {
    then(error.empty() ? absl::OkStatus()
                       : ask_again(fmt::format("the change is in force, but controller {} cannot keep it in its "
                                               "--state-dir ({}), so a restore could undo it; repair that disk",
                                               context_.options.name, error)));
  });
}

void KeptRevocations::on_revocations() {
  if (!has_read_store_) return;
  enforce();
  std::string list = absl::StrJoin(lines_of(revocation_list(context_.fleet) + inherited_), "\n");
  if (list == list_) return;
  list_ = std::move(list);
  copy_.on_change();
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
  if (!inherited_.empty()) alarm_.ring_within(kRetryEvery);
}

void KeptRevocations::enforce() {
  Names names = lost_.names_lost_from(inherited_);
  for (const auto& [name, revocation] : context_.fleet.revocations()) names.insert(name);
  context_.network.set_revoked({names.begin(), names.end()}, revocation_list(context_.fleet));
}

}  // namespace baton::control
